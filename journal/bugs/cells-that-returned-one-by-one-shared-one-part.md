# After a restore, cells that returned one by one shared one cell's part

**Found by** an independent, model-run check of the store and budgets.

**How it showed.** After a power cut and a restore, four of five cells started 3 s apart. They had 0.5 of 2.5 lanes between them, and refused 62% for good.

**Cause.** The plan kept the highest sum of the present reports and guesses. A cell that had been granted something dropped out of the guesses, and one whose
matchers restarted out of the reports. So a later cell's part replaced the earlier ones'.

**Fix.** Each cell has an account of its own, and what that gains is added to its region's and the fleet's, as `model/restore.pml` always had it. A guess now covers
all of a cell's pools, whichever comes first. A cell that the backup lacks may be new, and gets none.

**Tests.** `SilentCell.LeavesEachCellThatStarts*` and `SilentCell.ThatReturnsAddsItsPart*`.
