# A check of servers

[`tariff server`](one-command.md) was tried from outside, by a model that had written none of it. Unless it says otherwise, each run had real processes on one loaded machine, two hosts and a deadline of 3 s. None had a partition, or systemd.

## As a newcomer

With one host, a search service of 11 lines had priced depths 4 s after its server started. That took the page's policy of 15 lines and two commands, besides the install, which is on a second page.

| stumble | now |
| --- | --- |
| The page did not say how to see status or change the policy. | It names `fleet/env`. |
| It seemed that the trial's fleet could be given another address. | It says to start from a new folder. |
| `--prepare` took a mistyped network, and a joiner was admitted before it failed on one. | Both refuse first. |
| A host that joins a running fleet waits 5 s, "in case it has just run on another machine". | The same. |

Eight other mistakes in flags and addresses each named their cause. `--http` on port 65535 is taken, although no port follows it.

## An old folder of the only voter

Three servers acknowledged two changes, and were killed. The first came back alone with its folder from before the others had joined, and acknowledged four more. When the others returned, the fleet asked for a choice, and either answer lost changes.

| option | why it won or lost |
| --- | --- |
| Wait longer. | Lost. The others can be down for any time. |
| A lone voter waits for its operator at every start. | Lost. It is the only complete cure, but a fleet of one would never survive a reboot. |
| Wait for each server that the folder knows. | Lost. The copy may know none, and a dead second server would stop the first. |
| Hosts tell it of the other servers. | Not built. They may be down too, and a host's word could then stop a server. |
| The mark is the folder's inode or time of change. | Lost. A restore in place keeps the first, and systemd's `chown` alters the second. |
| **A file states its own time of creation, and is deleted when the fleet grows.** | Won. It is false in any copy of the files, even one that is written over the folder. The server then waits for another, or for its operator to delete the file. |

The same run now refuses all four changes, and ends on the newest. A snapshot of the whole disk keeps the time of creation. Nothing on that machine can tell it from a reboot, so it stays in [the known issues](../README.md#known-issues).

## Other finds

| find | cause | fix |
| --- | --- | --- |
| **The store stopped for good** after one voter was replaced twice, through servers that had not heard each other. | The merged registry had two voters at one address, and members refuse such a list. | An address has one vote, and a name's entries are revoked together. |
| Under a cap, revoking a dead voter stranded 62 to 100% of it in three runs of three, and one, in which another voter restarted, refused 22%. | The store drops a member by a recovery. After one, a region with a silent matcher can count for the whole cap. | `tariff retire` freed it, before or after, so the manual and the command say to. A server cannot do that by itself, since the revoked one may only be cut off. |
| On a full disk, a revocation was stored but reported only as a failed write. | The server saves its own copy last. | The error says that it is stored. That server still lacks it until it has room. |
| A server that dies just as it gets its vote cannot be revoked. | The store waits for all of its new members. | None. `--replace` recovered it, and no request failed meanwhile. |

## The two open results under a cap

**The last of three servers gave no answer** in 2 of 10 runs that killed the other two right after growth, and in none of 4 that waited 8 s.
We guessed that the survivor was not the standby. That was wrong, since every matcher is an heir. The cause is that hosts had just moved to a new server's matcher, and had no will from it yet.

| from the hosts' move to the kills | runs in which the survivor answered |
| --- | --- |
| 0 to 1 s | 0 of 4 |
| 1.5 to 6 s | 5 of 5 |

Separate roles do the same in the simulator, for about half a second after a move (`*JustAfterItsHostsCame*`). It was no listed limit, and now is. A mend would have to let a host keep its old will until it has the new one, which changes the budget's rules.

**A server and a host that die together** delayed requests by up to 1.9 s in four runs where that server had both the planner and the hosts. It was at most 0.9 s in four where it had only the hosts. None was refused at this deadline, so the first report's two refusals were not reproduced.
The stall is the listed limit of a matcher that dies with the planner and half of its hosts.

## What held

Six runs each made seven random faults, starting as the fleet grew: kills of one, two or all servers, pauses, old folders, and empty ones with `--replace`. Half had a cap, and half came after these fixes.
An operator made 537 acknowledged changes meanwhile, and read after each try. No read missed one, versions only rose, and no host's fell in 10,713 answers.

With one voter behind, one replaced and the only holder of a change down, reads and changes waited for that holder.

## One thread for both routers

A server now runs [a router](../docs/deployment.md#routers). It is ready when its matcher serves, since a gateway needs a host and scripts start hosts after `ready`.
Both roles now drain at once. Stopping each of three servers in turn cost the others none of 3,659 requests. A lone server refused two requests as it stopped in one run of two, where it had only closed its port before.
