# Making up for a missed cut left no room for baselines

- **Found by** a simulated fault test.
- **How it showed.** When the planner and the region that had missed a cut both died, the others refused 66 of its users' requests.
- **Cause.** The planner made up for the cut by lowering the others' leases and floors, which only a planner can raise.
- **Fix.** They keep their shares, and are told what to leave unspent. See [double faults](../double-faults.md).
- **Tests.** `MissedCut.LeavesTheOthersRoom*`.
