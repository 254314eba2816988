# A wall clock ordered restores

**Found by** an independent, model-run check of wrong clocks, and one of the history of changes, in 3 runs of 3 each.

**How it showed.** After one restore by a fast clock, the next was undone at once. Or a region returned with the first restore, and undid the second and a later cap.

**Cause.** A restore was taken to give up every version with a lower number, and its number came from a clock.

**Fix.** A restore has an id, and [enters the histories that it gives up](../marks-and-lineage.md). One that the coordinators have not seen is taken up whatever its number. A recovery gives up nothing that a node still holds.

**Cost.** A region that returns with a restore of which the store knows nothing needs an operator to choose, even if all clocks are right. At first that held for any second restore of one backup while routers were unheard, as another such check found. A coordinator that saw the second restore arrive now settles it.

**Test.** `ForgottenRestore.*`, `Restores.ABackupIsTakenUp*`, `Restores.ARecoveryKeeps*`.
