# A restore forgot the hosts that a silent cell had gained

**Found by** an independent, model-run check of budgets.

**How it showed.** A cell grew from one host to eight after a backup, and was cut off. After the restore the fleet spent 125% of an
unchanged budget.

**Cause.** The restored version held only the hosts that the backup knew, and the other cells got the rest.

**Fix.** A silent cell may have all that the others did not. So matchers report what their cell had before the restore, and while any cell
has not confirmed it, the others [withhold depth](a-cut-that-missed-a-region-overspent.md) beyond that. Granting them nothing would keep the
ceiling exactly, but one dead cell would then stop the whole fleet after the very disaster that a restore is for.

**What remains.** Baselines are not withheld. They pass the budget if they need more than those cells had before the restore. A cell whose
matchers both restarted since reports nothing, and counts as having had none.

**Test.** `Reshaping.ACellThatGrewAfterTheBackupAndIsCutOffLeavesTheOthersWhatTheyHad`.
