# Dead hosts of `--number any` vanished from the count

**Found by** an independent, model-run check of 0.3.0 on real processes.

**How it showed.** Ten seconds after three hosts of four were killed, status said 1/1, with no laggard and no alert.

**Cause.** A vacant number was taken for a host that an autoscaler had removed. Nothing told a crash from a stop.

**Fix.** A host that is told to stop says so in its beats. A matcher remembers the others as lost until the pool is as large as before. A first idea, that each newcomer
replaces a lost host, would have let a rolling restart of the survivors hide the loss. The planner still sees the numbers as vacant. The memory ends when both matchers restart.

**Tests.** `LostHosts.*`, `AnyNumber.StatusMisses*`. The earlier test killed its hosts and expected them to be forgotten; it now stops them in good order.
