# One request hung all of a host's threads

**Found by** the project's own measurements of real lanes.

**How it showed.** A request on which an in-process scorer hung took every lane of its host, for good.

**Cause.** A stage's shares went to all idle lanes at once. Only gRPC rankers had the rule that a scorer's first batch runs alone.

**Fix.** The rule holds for all lanes. Where calls cost nothing the first batch is a millisecond, which earlier runs put at under 1% of the optimum
at a 60 ms deadline. The one thread is [replaced](hung-thread-kept-its-lane.md) unless it spins. A request that hangs
only after its first batch can still hold several.

**Tests.** `RankerFaults.ARequestThatHangsHoldsOneThreadAndIsEndedWhenDue`.
