# A host on two machines

## The problem

A host restarts without a coordinator if its matchers hold a vow that it made in the last 5 s. In that time it could have served a later version on another machine, with other `--matchers`.
[An earlier trial](bugs/a-host-that-changed-its-matchers-went-back.md#the-wait) had a host without a remembered version wait 5 s. A host also ignored its machine's memory once it had a read, and that memory held only a number.

## Who waits

| option | why it won or lost |
| --- | --- |
| Delete vows. | Sound and shortest, but no host restarts while the coordinators are away. |
| A host that remembers nothing waits. | Every new host of every fleet waits, and it is not sound: a name that goes back and forth finds a memory on both machines (`Handover.NorOneThatBothMachinesRemember`). |
| A host waits unless it ran on this machine within 5 s. | Sound, but a region that returns from an outage would serve 5 s later. |
| **A host waits unless its machine has the name's claim.** | Won. |

A claim is one number for each region, which the planner raises when a host starts without one. A machine keeps the number that it last saw. If that is still the region's, no host has started anew since, so its own name has not been elsewhere.
A region whose hosts have no `--matchers` never has a claim, so nobody there waits, and neither do the hosts that start with a fleet.

It costs at most one version a second while hosts join. A host that was down while another joined waits needlessly, since a number for each name would not fit in a version.
We compared these options on paper, and built only the last.

## The memory

It now holds the version, the last change and the claim, and binds a host that has a read too. A slice has no lineage, so the host shows that change to its matchers. They answer whether their version has it, and tell the coordinators if not.

Two unnamed hosts of one machine could lower the file that they share, by reading and writing it at once. A lock would let a paused host stop the other.
So a write now makes a file whose name is its content, and then removes only lesser ones.

## A name on two machines at once

A check on real processes made a version fall from 15 to 13, with every disk sound. The host had once been moved by starting it on B before stopping it on A.
A's process saw the claim that was raised for B, took it for any other host's, and stored it. So both machines had the claim. Later the host went from A to B and back within 5 s, while A's matcher was cut off, and waited on neither.

| option, compared on paper | why it won or lost |
| --- | --- |
| Inherit a claim only within 5 s. | Lost. It delays every return from an outage, and still misses a fresh overlap. |
| A raise marks buckets of names. | Lost. Two hosts of one bucket would take each other's claim for ever. |
| A raise lists names. | Lost. Two processes that ask at once would both have the claim. |
| **A raise lists tickets, of 40 bits for the name and 24 for the process.** | Won. A host drops its claim when a namesake's ticket is listed, and asks again. |

A region's list keeps at most 512 tickets, for 32 versions, so a settled fleet's versions carry none. A host that has missed a forgotten raise asks again too. Matchers search the list, and hosts get two numbers.
While two namesakes run, they take the claim from each other in turn, and the one that stays ends with it.

**Wrong guess.** Our first test of an overlap passed without the mend: a third host started afterwards, and its raise outdated both claims. Without that start, the old rule lowers the version.

## What is still wrong

A host has no claim for a second or two after it first serves on a machine, and cannot restart without coordinators if they all die in that time. Release 0.5.0 could. `KnownBugOfClaims.*` shows it.
To serve only with a claim would close that, but no new host could then start while the store is down.
