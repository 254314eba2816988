# A region's restart took the survivors' cores in a real run

**Found by** the outside referee, on `region_loss` with real processes.

**How it showed.** On eight cores of a busy machine, 2 to 25 of 480,000 requests were refused as `NO_TIME`, nearly all in the second after 65 s. 0.2.0 refused 7 in a run between two of ours, which refused 2 and 5.
Its share was 0.991, and ours 0.992 and 0.990. While a hypervisor stole 5 and 8% of the cores, two later runs refused 20 and 1,200, at other moments too.
With the mends of cuts, packet loss and returning regions, one run refused 12, with a share of 0.991.

**Cause.** The fleet takes four fifths of the cores. At 65 s the lab starts 32 processes on them, and loading those and their handshakes takes about three processor-seconds within one.
Each hop then waits 15 to 30 ms for a core. Most of the refused requests had 40 to 95 ms to travel as well, and ran out of time on the way.
`herding` runs about 230 processes, and is in that state throughout when other work shares its cores.

**Tried.**

| | result |
| --- | --- |
| Event loops ask for slices of 0.5 or 0.1 ms, and handshakes for 10 ms | Four real restarts each refused 3 to 891, and 0 to 789, against 0 to 64. |
| The plan's reach shrinks at once with the 95th percentile of transit | Simulated spells of stalls refused no fewer. The traced requests had left before any sign. |

Spacing the lab's starts would change the scenario, and the key exchange is the machine's choice, so neither was done.

**Fix.** A profile showed the 32 starts taking half of the cores for 0.3 s and a third for 0.4 s more: a third in loading, and most of the rest in OpenSSL. All 32 were runnable at once, and each
had as much claim to a core as a gateway. A thread cannot yield to other sessions or units by its priority, so `node/stagger.h` spreads the starts instead. A node that waited for a processor while it was loaded
pauses for a random time of up to 1.5 s.

Real processes on eight cores that compilers also used. Old and new alternated.

| refused | before | after |
| --- | --- | --- |
| `region_loss`, by the referee | 126 and 11, of which 123 and 0 at the restart | 0 and 0 |
| within 2 s of a restart, in runs of five restarts | 0, 29, 110, 85 | 0, 2, 29, 1 |

The 29 came in a spell that began before its restart. Runs also refused at other moments: up to 34 after, and up to 11 before. Three more runs, two of them after, lost a third of their cores to a hypervisor and refused over 100,000.

**Cost.** On a busy machine a start takes 0.75 s longer on average. The lab's 129 processes are ready in 3.3 to 3.8 s instead of 2.5.

**What is left.** Links that return together after a cut shake hands together, which refused 4 and 6 at 35 s in two runs before this change. Any other sudden shortage is as it was: `KnownBug.ASuddenShortage*`.

**Test.** `Stagger.*` checks the rule. Only real runs show its effect.
