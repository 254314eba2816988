# A region's restart takes the survivors' cores in a real run

**Found by** the outside referee, on `region_loss` with real processes. **Open.**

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

**Test.** `KnownBug.ASuddenShortage*` shows a sudden shortage's refusals.
