# Hosts stayed with two drained matchers

**Found by** porting a test of cells to leases.

**How it showed.** Under a cap, the drain of one cell also idled hosts of another.

**Cause.** A host linked to the first two matchers that answered, even if both were leaving.

**Fix.** One that is leaving does not count.

**Tests.** `ListedCells.OneThatIsDrainedTakesItsHostsOutAndNoOthers`.
