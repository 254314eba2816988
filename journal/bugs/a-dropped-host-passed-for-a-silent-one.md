# A dropped host passed for a silent one

**Found by** a random test of the census. It was a known issue.

**How it showed.** Hosts were cut off with a matcher, the planner changed, and a host that had been replaced returned. Nobody made up for as many of the silent lanes as it had.

**Cause.** A new planner takes each host that began before the stored row for one of the row's lanes. That host had been dropped from it.

**Fix.** The row's generation rises before any drop. A host that finds a new generation after over 7 s away reports the version with which it came back, and passes for new.
Listing dropped hosts in the row was rejected: a planner also drops lanes whose hosts it has never heard.

**Cost.** A host that was away but not dropped counts twice under a new planner, until it is dropped as replaced.

**Tests.** `Census.ANewPlannerTakesNo*`, and `Census.DoesSoThoughHostsReturn*` on 6,000 seeds.
