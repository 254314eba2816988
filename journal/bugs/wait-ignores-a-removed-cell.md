# `--wait` ignored a cell that had not confirmed its removal

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** The removal was "in force", so the operator stopped the cell, and its allowance stayed held.

**Cause.** Status looked only at the cells in the policy.

**Fix.** Such a cell is a laggard. Its removal is not in force until it confirms or is `retired`.

**Test.** `StatusTest.ARemovalIsInForceOnlyOnceTheCellHasConfirmedIt`.
