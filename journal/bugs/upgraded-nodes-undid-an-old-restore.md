# Upgraded nodes refused or undid a restore by 0.4.0

**Found by** an independent, model-run check of half-upgraded fleets.

**How it showed.** A coordinator of 0.4.0 took up a backup. Upgraded routers then took no version, and missed a cap. An upgraded coordinator refilled the store over the restore.

**Cause.** Restores had moved into the lineage, where 0.4.0 enters none. So the store seemed only to have lost changes.

**Fix.** The lineage says up to which version it is complete. A later restore in the history's entry, or in the field where 0.4.0 keeps it, counts as a blind one whose id and time come from its number.
The next change by an upgraded coordinator enters it for good.

**Cost.** Such a restore still goes by numbers, as it did in 0.4.0, but spares a change with a later time.

**Tests.** `Restores.OneThatACoordinatorOfTheFourthRelease*`, `Lineage.ABlindRestore*` and `Lineage.ANodeOfTheFourthRelease*`.
