# Floors without a planner

Under a cap and with no planner, a restarted host was not admitted, and a dead matcher's floor did not follow its hosts. Release 0.3.0 survived both.
Rules 6, 12 and 14 to 17 of [the library's README](../src/tariff/budget/README.md) are what was built. This entry says why.

## Designs that overspend

| design | how it overspends |
| --- | --- |
| A matcher admits any new host, within its floor. | It is cut off, its hosts move, and the planner frees its floor. New hosts on its side then spend that floor again. |
| A standby takes up the escrows that hosts bring. | The standby and the hosts are cut off. The old matcher forgets them, and the planner gives the floor to others. |
| Both of those, whenever no planner answers. | The old matcher with new hosts, and the old hosts with the standby, each take the other side for dead. |

A floor of its own for each standby is safe, but it leaves a third of the cap idle, and a tight cap has no room for it.

## Restarted hosts

| design | why not |
| --- | --- |
| Seats: a new process takes the session of the one that had its name (on paper). | Two processes with one name overspend. A host must also promise not to move, which it can afford only once it knows that the planner is gone. Hosts that restart together with the planner are lost. |
| The hosts that remain vouch for a new one (on paper). | It needs no names, but cannot survive a restart of all hosts, nor of a region's only one. |
| **The host leaves its session in a locked file in the machine's memory.** | Chosen. |

A restart is then a pause. Matchers need no change, so it works under those of 0.4.0 too, and the kernel's lock makes sure that one process has the session.
The file is written before any message that depends on it. It is in `tmpfs`, so no old disk can bring an earlier one back.

**A host that has forgotten its session cannot be admitted without a planner.** Take a matcher that hears no planner, whose hosts all fall silent, and to which
as many processes then come that remember nothing. In one run the hosts were rebooted. In another they moved, the planner gave the floor to another region, and they were rebooted on the matcher's side of a partition.
The matcher and its hosts are in the same state in both, names included, and in the second anything that they spend is beyond the cap. Release 0.3.0 escaped this
because a host's allowance went to nobody else, and so lay idle when the host died.

## Lost matchers

Let `g(x)` be what an heir lends with `x` of `L` lanes, and `h(y)` what the owner lends with `y`. Neither can tell a partition from a death, so `g(x) + h(L - x)` must not pass the floor `F`.
No choice serves both a matcher that has lost most hosts and an heir that has only some.

| `g(x)` | the owner, with half of its hosts | the heir, with 11 of 12 | |
| --- | --- | --- | --- |
| `F x / L` | `F / 2` | 0.92 `F` | Each dead host strands its part, and a resting host's part cannot be lent. |
| `F - spread (L - x)` | `F` | 0.72 `F`, if the floor is a third of the lease | It is what the owner could not use anyway. But hosts that were admitted at different times can fund two heirs. |
| **`F (2x / L - 1)`** | `F` | 0.83 `F` | Chosen. Only one heir can have a majority. |

These figures are arithmetic. A floor is at least 1.5 times the baselines, so those survive with five sixths of the hosts at the heir, or a third at the owner.

- **Hosts lodge, and keep their sessions.** If they ended them, a matcher that restarts could not get its floor back from hosts that had split between two heirs.
- **An heir with every host lends at once.** To wait until the owner has missed them takes 1.8 s. The price is that a new host needs one old host's word, which travels while the planner admits it.
- **Wills are revoked by time,** and an heir ignores those from before its own start. So it need remember nothing. With serial numbers, a restarted heir would honour revoked wills.
- **Heirs are named,** so that the planner knows whose word it needs, and keeps their names stored until then.

## Wrong guesses

- **That lodging was enough.** On real processes the coordinators were killed a few milliseconds after the matcher. Hosts had been invited by then, ended their sessions, and served nothing for 7 s.
  So a host that moves now brings its will too, as a guest.
- **That a guest could use the heir's own floor.** Two matchers swapped hosts, and each lent a floor that the planner had freed: 1.43 of the cap in `tests/budget`.
- **That hosts which had moved no longer counted for a restarted owner.** They were guests elsewhere: 1.03.
- **That the planner could free what guests had brought as they left, host by host.** New hosts then spent it: 1.05. It now counts until the last has gone.
- **That an heir could confirm a revocation once its lodgers had left.** Their subleases still ran: 1.11.

Two more cost only service. A standby that offered itself to every host at a first cap woke them all at once, and lowered a sparse fleet's simulated share from 0.940 to 0.936.
A host that saved its session only while it had an escrow lost it by restarting just after a move, which stranded its new matcher's share: 2,824 refusals on one seed, and now 590.

Spin found none of these, since `model/heirs.pml` has neither guests nor subleases. `RandomSplits` in `tests/budget` found the four overspends, each in one seed of a thousand or fewer.

## What it costs

- Without a planner, or while an heir is silent, a matcher that loses over half of its hosts lends `2 F y / L`. It used to keep a loose floor down to a third of them.
- If a matcher's hosts and its standby fall silent together, its floor is stranded until the standby returns or is retired. The same holds if a whole region and its coordinators reboot, and the standby stays away.
  The standby may be serving those hosts, so no design with heirs avoids this.
- A lease now shrinks with the hosts, as a floor does. A matcher that loses over a tenth of its hosts, and hears no planner for 2 s, lends less until one answers.
