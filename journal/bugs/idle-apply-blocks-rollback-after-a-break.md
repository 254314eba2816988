# After an apply that changed nothing, a restore made `policy rollback` refuse

**Found by** an independent, model-run check of the store's fixes.

**How it showed.** The command said that the history lacked what came before the restore, which had lost nothing.

**Cause.** A rollback finds lost changes by the receipts that the state keeps. An idle apply has a receipt and no entry, so it looked like one.

**Fix.** A restore, recovery or refill drops the receipts that follow the last change. If such an apply is still being retried, it is
judged afresh, which is safe as it had no effect.

**Test.** `HistoryTest.AnIdleApplyBeforeABreakIsNotTakenForALostChange`.
