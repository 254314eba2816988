# Replaced hosts thinned a timed cap

**Found by** an independent, model-run check of the fixes in [making up for a timed cap](making-up-for-a-timed-cap-went-wrong.md), on real processes. It was a regression, and was never released.

**How it showed.** A region's standby died with its six hosts, and the hosts started again. Later a cap of 2.5 lanes began while the store was down. The fleet refused 39% of its requests and spent 0.93 lanes.

**Cause.** The census keeps hosts that fell silent with a matcher, since they may only be cut off. Coordinators had begun to count those in the equal share, so each live host got a twelfth of the cap.

**Fix.** Replaced hosts count only where the others make up for silent ones, which costs depth and no baselines. Making up therefore no longer depends on there being an equal share to keep.
A retirement makes all silent hosts pass for replaced. So the equal share still counts as many as the region expects, and all of them if none has been heard since.

**After.** None of 3,283 were refused, and the fleet spent 1.49 lanes (one run).

**Cost.** That fleet serves no depth until the store returns. If the replaced hosts are in fact cut off and busy, the others' baselines come on top of what they spend, as with a missed cut.

**Test.** `OverdueCapBesideReplacedHosts.*`. One fails without the fix, and the other if making up needs an equal share.

**Rejected on paper.** Not counting replaced hosts at all. That overspent by 1.31 after a retirement.
