# The ledger lacked most kinds of refusal

**Found by** an independent, model-run check of rankers.

**How it showed.** A host counted 40 refusals, and its ledger had none.

**Cause.** Only refusals for lack of room were written.

**Fix.** Every refusal is. Those with another cause have no figures.

**Tests.** `OnLanes.AnErrorKeepsTheDepthsThatEndBeforeIt`, `RankerFaults.ACallThatIsOnlySlowIsAnsweredWhileThoseThatWaitAreHandedBack`.
