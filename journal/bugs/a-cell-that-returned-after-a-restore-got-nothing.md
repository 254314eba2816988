# A cell that returned after a restore got nothing

**Found by** an independent, model-run check of the budgets on real processes.

**How it showed.** One cell was dead, and another started 6 s after a restore. It got no allowance, and could not take over when the third stopped.

**Cause.** Its even part and the third's allowance were over the budget together, so the whole grant was dropped, and nothing else could move.

**Fix.** What [cells return](a-restore-forgot-added-hosts.md) is one sum, which the planner divides as it does any budget.

**Test.** `SilentCell.ThatStartsAfterARestoreGetsAllowanceThoughAnotherIsDead`.
