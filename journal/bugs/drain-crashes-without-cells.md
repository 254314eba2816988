# `drain` crashed on a policy without cells

**Found by** an independent, model-run check of budgets.

**How it showed.** A name that the policy lacks ended the command with a segmentation fault.

**Cause.** The error took its examples from the first cell.

**Fix.** It gives examples only if there are any.

**Test.** `Drains.AnUnknownNameIsRejectedInAPolicyWithoutCells`.
