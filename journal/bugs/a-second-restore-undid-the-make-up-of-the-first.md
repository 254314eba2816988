# A second restore undid the make-up of the first

**Found by** an independent, model-run check of the budgets' fixes.

**How it showed.** With a grown cell cut off, the fleet spent 98% of its budget after one restore and 126% after two.

**Cause.** At each restore a matcher noted what its cell had been granted. The second time, that included what was withheld, so nothing
counted as gained.

**Fix.** Cells now get back only what they had, so that figure is true at each restore. A matcher gives none if its last allowance was a guess.

**Test.** `SilentCell.IsStillMadeUpForAfterASecondRestore`.
