# Servers whose folders are in doubt

## The problem

Checks of [servers](one-command.md) found four ways to lose an acknowledged change: copies of two voters, a snapshot of one or two, two replacements, and a recovery that old voters ordered by themselves. Each of the earlier guards covered one story, and all were for a sole voter.

## The rule

A folder is *in doubt* if it is a copy, if it has missed a change of voters, or if it replaced a voter's without a majority. Voters go on only if the others meet every majority, or on an operator's word. `Standing` holds that rule, without I/O.

A snapshot of a whole disk has no sign of age. With three voters the store waits for all. One or two could go on without later ones, so after a restart they need a witness.

| question | option | why it won or lost |
| --- | --- | --- |
| Who is a witness? | An operator, at each restart. | Lost. It is the only complete cure, but no reboot would end by itself. |
| | Every other server that the folder knows. | Lost. Two that go back together confirm each other, and a dead second server stopped the first. |
| | **A host that the folder knew, or a confirmed server.** | Won. Hosts return after a power cut, and hear of new voters within 3 s. |
| What waits for it? | All roles. | Lost. Scripts start hosts once the server is ready, and a fleet whose hosts are all new would serve nothing. |
| | **Only operators' reads and changes.** | Won. A host shows its part before it asks for a version, so one that knows better stops the server first. |
| What does a host show? | A proof that the fleet has grown. | Lost. It told nothing of later changes of voters, or of revocations. |
| | **Its part of the registry, sealed by a server.** | Won. Registries merge in any order, so the server simply learns it. |
| Two copies beside a whole third folder? | Go on. | Lost. The third may have been down while the two acknowledged a change. |
| | **Wait.** | Won, although the third is usually current. |
| Two replacements beside a voter that never stopped? | Go on if it saw the others' ports close. | Lost. A firewall that rejects packets looks the same, and the two can acknowledge changes behind it. |
| | **Wait.** | Won. |

## The model

`Voters.*` runs the real rules in a model of the store, disks and network, with a crash possible between any two steps. It checks that no acknowledged change is missing when the next is taken, that crashes and full disks need no operator, and that each wait names its end. The threads and files around the rules are tested only on real processes.

## Wrong guesses

- Only voters had a mark at first. A copy from before a server voted then passed for a new member, and was in no doubt.
- The model showed that two voters which both lose power before they save a revocation look like two snapshots. The server that revokes saves it at once, and the window of a server without a vote seemed too short to matter. A check hit it, so such a server now passes the revocation to a voter.
- The recovery after a revocation first needed only one folder that is not in doubt. The model lost changes in 7 of 10,000 seeds, since the revoked voter can still acknowledge one with either of the others. With neither a copy, none of those seeds does.
- A lone snapshot that restarts its store can outrank the real log by its generation. The coordinators' folders then refill the store, so no change is lost.

## What is left

- A snapshot that knows no host, or hears only hosts that missed the growth, passes for a reboot. So does one from a time with the same voters.
- A copy passes for current if it is written over the files of its original, which keeps the mark's time of creation, or if it has no mark, as on three voters of 0.6.0. To doubt every folder without a mark would stop a fleet that is upgraded across a power cut.
- Every server has the authority's keys, so a revocation cannot shut out a thief. Replacing the authority would need new certificates for every machine and caller, and was not built.
- `host.secret` can replace a running host. A server cannot tell that from a hung host that must be replaced.
