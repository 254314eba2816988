# A change of classes hid silent hosts

**Found by** an independent, model-run check of upgrades and budgets, on real processes. The raise and the removal were found by reading, and shown in the simulator.

**How it showed.** A region was cut off, and a file then set a cap and lowered its class's `lanes` from 4 to 1. The fleet spent 7.1 lanes under a cap of 4.6.

**Cause.** The census counted each host for the lanes of the newest policy, though a silent one keeps the former figure. A raise that reached a host just before it fell silent was missed in the same way. A class that was removed counted as the heaviest of those left, though it may have drawn more.

**Fix.** A host's count falls only once its report is of the last change. A raise grows the stored row and the planner's count at once. The row's loosest budgets grow by what a removed class drew.
Counting the lanes that hosts really have was rejected: the census also sets heard lanes against those that the policy expects, and a few wide hosts would then stand for many.

**Cost.** After a raise, silent hosts of other classes may count for too much, which costs depth under a missed cut.

**Tests.** `UnconfirmedCut.CountsSilentHostsBy*` spent 7.3 lanes of 4.6 before, and `Watts.ARegionThatMissedTheRemoval*` 234 W of 150.
