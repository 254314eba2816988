# A new planner did not make up for a missed cut

**Found by** running the fault tests without cells.

**How it showed.** The planner's region was cut off, and the budget was then cut to 6 lanes. The fleet spent 9.6 for 4.5 s.

**Cause.** While a listed matcher is unheard, a new planner can raise nobody, and so it lowered nobody either.

**Fix.** It lowers leases then too, but only to make up for a missed cut, and never below 1.3 times a matcher's baselines. The first try took the excess from what the live matchers held.
That took it again with each holding, down to less than the baselines, and refused 404 requests.

After a later cut, a new planner also took a silent matcher's floor as a share of the present cap, and spent 3.37 lanes of 3.2. Coordinators now remember the looser figures, unless they restart.

**Still open.** Floors fall with leases. If the planner is then lost and the silent region's users arrive, some are refused.

**Tests.** `KnownBugOfAMissedCut.IsMadeUpFor*` and `SilentPart.ACutAfterARestore*`, without cells.
