# A cut that moves stops lodgers (open)

**Found by** an independent, model-run check of caps, on real processes.

**How it showed.** Under a cap, one of two standbys was cut off with all hosts and the gateway, and they served on. The owner died. The cut then moved, so that the other standby was with them too.
Every request was refused from then on, and still 20 s later, in 5 of 5 runs. Nothing was overspent.

**Cause.** It was not traced. In the simulator it shows for only one of three choices of the first standby. By reading, the lodgers leave their heir for a matcher that still says that it takes hosts, but has lost the planner, and their wills end meanwhile.

**Not tried.** A lodger could wait until the other matcher has shown that it still has a planner. That would only narrow the gap, and would slow every recovery.

**Test,** expected to fail: `KnownBugOfHeirs.LodgersLoseTheirFloorIfTheCutMoves`.
