# Hosts stayed with two drained matchers

**Found by** porting a test of cells to leases.

**How it showed.** Under a cap, the drain of one cell also idled hosts of another.

**Cause.** A host linked to the first two matchers that answered, even if both were leaving. And a node kept any matcher listed that it had a link to, so no gateway linked to the others.

**Fix.** One that is leaving does not count, and a link does not keep a drained one listed.

**Tests.** `ListedCells.OneThatIsDrainedTakesItsHostsOutAndNoOthers`.
