# A restore forgot the hosts that a silent cell had gained

**Found by** an independent, model-run check of budgets.

**How it showed.** A cell grew from one host to eight after a backup, and was cut off. After the restore the fleet spent 125% of an
unchanged budget.

**Cause.** The restored version held only the hosts that the backup knew, and the other cells got the rest.

**Fix.** A silent cell may have all that the others did not. So matchers report what their cell had, the plan keeps the sums, and only that
much is granted again (`policy/restore.h`, `model/restore.pml`). A first fix granted more and withheld the excess from depth. It let baselines
pass the budget, did not make up for a later cut, and needed an exception to the rule for raises.

**Second fix.** Where both of a cell's matchers have restarted, it gets what it had under the newest lost version that a coordinator recalls (`control/lost_version.h`), and no longer an even
part. Its depth is still withheld, since a coordinator cannot know that its version was the last.

**What no design can do.** If the heard cells' matchers and the coordinators have all restarted, no running process need know how the budget was divided. The planner sees
the same whether the silent cell is dead or spends the whole budget. So it must refuse everything or risk passing the budget. We serve baselines,
since a dead cell is the likely case after a disaster. They pass the budget only if they need more than those cells had.

**Cost.** A budget in lanes that the backup's hosts fit now also stops service for a moment at a restore. While a cell or one matcher is silent after
it, what was not granted before stays idle.

**Tests.** `Reshaping.ACellThatGrewAfterTheBackup*`, `SilentCell.NotEvenBaselines*`, `SilentCell.ACutAfterARestore*`, `SilentCell.ARestoreThatUndoes*` and
`Allowances.FitTheBudgetsWhileCellsMiss*`. Expected to fail: `KnownBug.BaselinesPassTheBudgetAfterARestoreIfNoMatcherOrCoordinator*`.
