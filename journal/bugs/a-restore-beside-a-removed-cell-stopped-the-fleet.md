# A restore beside a removed, silent cell left the fleet without allowance

**Found by** an independent, model-run check of budgets.

**How it showed.** A dead region was removed but not `retired`, and the budget was cut. After a restore every request was refused, for good. Two restores did the same without a cut.

**Cause.** The restore kept the removed hosts' holds, but not the budgets that they were granted under. They then filled the budget, and allowances that start from 0 could not rise.

**Fix.** Under a divided budget those holds now only mark a cell that has yet to confirm, as any other silent cell's do. The others get back what they had.

A property test then found that cells which share moved hosts could lend while they held more than the budget, since what a restore reserves always fits. They now lend only if what they may spend fits too.

**Tests.** `SilentCell.ThatWasRemovedLeavesTheOthersWhatTheyHadAfterARestore`, `Allowances.FitTheBudgetsUnderAnyMixOfVersions`.
