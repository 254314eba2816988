# Allowance stopped moving after a missed cut

**Found by** an independent, model-run check of the budgets on real processes.

**How it showed.** A dead cell missed a cut. The live cell was then replaced by the manual's steps, and every request was refused.

**Cause.** Nothing could rise while the dead cell's hold kept the sum over the new budget, so the planner lowered nothing either.

**Fix.** The plan records the budgets from before each cut. Holds of a missed one must fit those, and all else must fit the new ones.

**Tests.** `SilentCell.AllowanceStillMoves*` and `Allowances.FitTheBudgetsWhileCellsMissCutsAndRestores`.
