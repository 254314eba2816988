# A rollback after a restore undid nothing

**Found by** independent, model-run checks of the store and of the operator's tools.

**How it showed.** Each `policy rollback` stored "no difference" and exited with 0.

**Cause.** The `restored` entry was taken for the change to undo, as only one summary counted as making no difference.

**Fix.** Policies are compared, and summaries are not read.

**Test.** `HistoryTest.AnUndoPassesOverBreaksThatLostNoChange`, and `test_a_rollback_after_a_restore_undoes_the_last_change`.
