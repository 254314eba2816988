# A coordinator that returned to an emptied store replaced the policy

**Found by** an independent, model-run check of the store's fixes.

**How it showed.** The store's disks were lost while all coordinators but one were down. Those were started again, 130 ms from the survivor.
They stored the first policy under a new identity and refused the survivor, which held an acknowledged budget cut.

**Cause.** A refill had been made to wait for a majority, but a coordinator without any version still wrote at once, and so won the race.

**Fix.** The first policy waits until every colleague has said that it has no version, or until no node with a version has been heard for 4 s.
Waiting for ever would stop a new fleet whose coordinators start one by one; such a fleet now starts up to 4 s later. At first a survivor that was paused or
cut off for those 4 s, while no router reached the newcomers either, was still shut out. Such a one leaves a dial hanging, where a machine without the process
refuses it at once. So the wait now ends only if every missing colleague's address fails at once. A new fleet therefore waits for a listed machine that is switched
off, and says so. A cut that rejects connections still passes for a coordinator that has not started; nothing that the newcomer sees differs.

Waiting at every start shifted all simulated runs, and two fault tests then refused up to three requests. So a coordinator that keeps the default
identity, as at the first start of a simulated fleet, does not wait. A daemon always draws an identity, and a restarted simulated one now has its own.

**Test.** `EmptiedStore.GetsThePolicyOfTheOnlySurvivorThoughTheOthersHearItLate`, `*ThoughItIsPausedOrCutOffForLong`, and the rest of that suite.
