# Beside a dead cell, a raise and a cut froze all allowance

**Found by** an independent, model-run check of the store and budgets, in two forms.

**How it showed.** With one of three cells dead, the budget went from 0.4 to 0.3, 0.7 and 0.4. Or it was restored, and went to 1 and back. A live cell
was then drained, and kept its allowance. From 13% to 42% of baselines were refused for good.

**Cause.** The planner moves nothing while more is committed than the budget allows, and both histories left it so.

| history | cause | fix |
| --- | --- | --- |
| cut, raise, cut | What was granted under 0.7 counted against the 0.4 from before the first missed cut. | A missed cut's former budget takes in every later one, as the guarantee does. |
| restore, raise, cut | The cut fitted grants to the whole budget, with no room for what the dead cell had not returned. So it also left granted what was never returned. | A cut leaves that room. A raise gives nothing to a cell that has been unheard since the restore. |

**Tests.** `SilentCell.AllowanceStillMovesAfterACutARaiseAndACut` and `SilentCell.ARaiseAndACutAfterARestore*`. `Allowances.FitTheBudgetsWhileCellsMiss*` checks the ceiling.
