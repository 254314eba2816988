# A retried or late restore dropped a later cap

**Found by** an independent, model-run check of the history of changes, and one of restores, in 3 runs of 3 each.

**How it showed.** A copy of `tariff policy restore` was held up on a slow link. It arrived after an emergency cap, and removed it.

**Cause.** A restore had no id and no condition, and the coordinator never let go of the routers' copy.

**Fix.** The command first asks which history it would keep and which it would give up. The restore fails if it would give up any other. Its id enters the lineage, so a copy is only acknowledged again.

**Cost.** One more round trip. An older `tariff` can no longer restore.

**Test.** `Restores.ACopyOfOne*`, `NodesAheadOfTheStore.ALateRestore*`.
