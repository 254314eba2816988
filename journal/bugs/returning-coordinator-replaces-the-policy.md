# A coordinator that returned to an emptied store replaced the policy

**Found by** an independent, model-run check of the store's fixes.

**How it showed.** The store's disks were lost while all coordinators but one were down. Those were started again, 130 ms from the survivor.
They stored the first policy under a new identity and refused the survivor, which held an acknowledged budget cut.

**Cause.** A refill had been made to wait for a majority, but a coordinator without any version still wrote at once, and so won the race.

**Fix.** The first policy waits until every colleague has said that it has no version, or until no node with a version has been heard for 4 s.
Waiting for ever would stop a new fleet whose coordinators start one by one; such a fleet now starts up to 4 s later. A survivor that is paused or
cut off for those 4 s, while no router reaches the newcomers either, is still shut out.

Waiting at every start shifted all simulated runs, and two fault tests then refused up to three requests. So a coordinator that keeps the default
identity, as at the first start of a simulated fleet, does not wait. A daemon always draws an identity, and a restarted simulated one now has its own.

**Test.** `EmptiedStore.GetsThePolicyOfTheOnlySurvivorThoughTheOthersHearItLate`, and the rest of that suite.
