# A restore funds a cell that never started (open)

- **Found by** an independent, model-run check of budgets.
- **How it showed.** A cell was listed and never started. After a restore and a cut to 3 lanes, the fleet spent 1.1, and no request got depth.
- **Cause.** Where no budget is divided, a restore gives every cell the whole host budget. A later cut then makes up for the cell that cannot confirm it.
- **Why it is open.** The backup cannot tell that cell from one that started later and is now cut off. To leave it at 0 would overspend at the cut unless a coordinator recalled its start, and would
  stop it for a moment if it runs. Nothing was built. Removing the cell and listing it under `retired` ends the harm.
- **Test,** expected to fail: `KnownBug.ARestoreFundsACellThatNeverStarted`.
