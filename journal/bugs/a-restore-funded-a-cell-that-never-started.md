# A restore funded a cell that never started

- **Found by** an independent, model-run check of budgets.
- **How it showed.** A cell was listed and never started. After a restore and a cut to 3 lanes, the fleet spent 1.1, and no request got depth.
- **Cause.** Where no budget is divided, a restore gave every cell the whole host budget. A later cut then made up for the cell that cannot confirm it.
- **Fix.** A cell that the backup gives nothing keeps nothing. It may have started since, so the restore leaves a hold for all that it could spend. A coordinator whose last
  version still gave it nothing ends that hold, and one with a later version puts it back. If every coordinator has restarted, the hold stays, and costs depth as before.
- **Cost.** A cell that was listed before the backup and started after it rests until the planner hears it. If only coordinators that missed its start outlive the restore,
  a later cut misses it, as it misses [any other gain](a-cut-after-a-restore-of-an-undivided-backup-overspent.md) that nobody recalls.
- **Tests.** `SilentCell.ThatNeverStartedGetsNothingFromARestore`. `SilentCell.ThatStartedAfterTheBackup*` guards the other side, and passed before too.

## Still open: a cell of the first policy

The first version funds every cell, so that a new fleet serves without waiting for a plan. Nothing records which cells took it, so the planner cannot tell one that never started from
one that was cut off before its first report. The remedy is a first version that funds nobody. That changes the start of every fleet, and was not built.
Removing the cell and listing it under `retired` ends the harm. Expected to fail: `KnownBug.TheFirstPolicyFundsACellThatNeverStarts`.
