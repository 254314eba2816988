# A restore after a region's loss refused everything

**Found by** an independent, model-run check of the budgets on real processes.

**How it showed.** Half of the coordinators and one host were down. After a restore every request was refused, without end.

**Cause.** No version became firm, so the cell never settled, and its dead host never acknowledged. The planner waited for that cell before it gave anything back.

**Fix.** Each host's part is returned by itself. A hold that a cell has agreed to and cannot settle counts as stuck, so nobody waits for it.

**Test.** `SilentCell.ADeadHostAndARegionsCoordinatorsDoNotStopTheRestAfterARestore`.
