# A restore of a backup whose budget was not yet divided overspent

**Found by** an independent, model-run check of the budgets' fixes.

**How it showed.** A cell grew after the backup and was cut off. After the restore the fleet spent 145% of a budget in lanes that had never
changed.

**Cause.** The backup's hosts fitted the budget, so the restore made no hold, and the planner saw nothing to make up for.

**Fix.** Under a budget in lanes a restore always makes holds, and lowers nothing if the hosts fit. While one is stuck, the others withhold
what they gained. If their matchers have restarted and cannot say, that costs all depth until the silent cell answers or is retired.

**Test.** `SilentCell.ThatGrewAfterABackupWithNoBudgetDividedIsMadeUpFor`.
