# Applies that changed nothing erased the history

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** A job applied one file again and again. Each run failed others' `--if-version`, and 256 of them left `policy rollback` nothing
to go back to.

**Cause.** Each was stored as a change.

**Fix.** Such an apply still makes a version, which `--wait` can wait for, but not a change. The election does not take it for a sign of the
planner. At first that also dropped the apply's `-m`, which 0.2.0 recorded. So one with a reason is a change, unless it repeats the author and reason of the last.

**Test.** `ChangeTest.AnApplyThatMakesNoDifferenceIsNoChange`, `ChangeTest.TheReasonOfAnApplyThatMakesNoDifferenceIsRecordedOnce`, `Unheard.AppliesThatChangeNothingAreNoSignOfThePlanner`.
