# A restore of a backup whose budget was not yet divided overspent

**Found by** an independent, model-run check of the budgets' fixes.

**How it showed.** A cell grew after the backup and was cut off. After the restore the fleet spent 145% of a budget in lanes that had never
changed.

**Cause.** The backup's hosts fitted the budget, so the restore made no hold, and the planner saw nothing to make up for.

**Fix.** Under a budget in lanes a restore always starts allowances from 0, and [grants what cells return](a-restore-forgot-added-hosts.md).

**Test.** `SilentCell.ThatGrewAfterABackupWithNoBudgetDividedIsMadeUpFor`.
