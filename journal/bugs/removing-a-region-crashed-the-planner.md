# Removing a region crashed the planner

**Found by** an independent, model-run check of clients' records.

**How it showed.** After a region was drained and taken out of the policy, the planning coordinator died with SIGSEGV in 11 of 36 tries.

**Cause.** Demand is keyed by the place of its entry region in the policy. The tracker followed a new policy four times a second, and the
planner ran eight times, so a plan could index the new lists with the old places. Reports from matchers on the older version, and sums
that were waiting to be passed on, had the same fault: a reordering gave their demand to the wrong region.

**Fix.** Whatever holds demand also holds the names of its regions, and renumbers by name. A report carries the names, in a new field.
The planner makes the tracker follow its snapshot before it reads anything. Emptying the tracker was rejected, since the next plan would
move budgets on no demand. Work that a gateway sent just before it got the version is still counted by place, for one trip's time.

**Tests.** `Tracker.APlanJustAfterARegionIsRemovedKnowsNoDemandThere`, `Tracker.DemandStaysWithItsRegionWhenRegionsChangePlaces`.
