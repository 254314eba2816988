# An overstated cost refused baselines whose items the host could count

- **Found by** our own measurement of [the upper bound](../one-owner-of-costs.md). 0.3.0 served them.
- **How it showed.** The policy's cost was a hundredfold too high, shared calls took 10 ms, and the allowance was 0.3. A simulated host refused 921 of 1,000 baselines.
- **Cause.** The policy's figure is the default bound, and nothing lowered it, since short lists pass for cheap items. But they do so only where nobody counts the items.
- **Fix.** A call's time is put down to the items that are known to exist: those that a ranker returned, or a request's candidates in its first stage. The default bound falls to five times that, by a fifth with each call,
  and rises at once. A call with no counted item restores the policy's figure. That host now refuses none.
- **Cost.** Counted items that turn over five times dearer are no longer covered by the policy's figure. A declared bound covers them.
- **What stays.** Where nobody counts, the host sees just what it sees before [short lists turn full](shared-baselines-that-turned-full-overspent.md), so any rule serves both or neither.
  We weighed a bound that yields once it refuses baselines. It would give back that overspend on small allowances with a policy that is right, to serve one that is a hundredfold wrong. We did not build it.
- **Tests.** `OverstatedBound.*`, and `KnownBugOfBounds.ADefault*` for what stays.
