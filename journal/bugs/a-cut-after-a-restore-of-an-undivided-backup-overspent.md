# A cut after the restore of an undivided backup was not made up for (partly open)

**Found by** an independent, model-run check of budgets.

**How it showed.** A region grew from 2 hosts to 8 after a backup, and was cut off. After the restore and a cut to 9 lanes, the fleet spent 13.9.

**Cause.** Where no budget was divided, a restore left no trace of what silent cells had gained. The cut counted them at the backup's hosts and host budget.

**Fix.** A coordinator that still has a lost version holds what the restore took from each such cell, as if an operator had taken it (`control/lost_version.cc`).

**What stays open.** If every coordinator has restarted too, only routers know of the growth, and they report sums only while a restore has accounts. To open accounts
at every restore would count a silent cell twice, or stop service where nothing is divided. That was weighed, and not built.

**Tests.** `SilentCell.ACutAfterARestoreOfAnUndividedBackup*`. Expected to fail: `KnownBug.ACutAfterARestoreOfAnUndividedBackup*`.
