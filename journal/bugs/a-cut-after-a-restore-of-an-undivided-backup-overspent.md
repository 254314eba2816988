# A cut after the restore of an undivided backup was not made up for

**Found by** an independent, model-run check of budgets.

**How it showed.** A region grew from 2 hosts to 8 after a backup, and was cut off. After the restore and a cut to 9 lanes, the fleet spent 13.9.

**Cause.** Where no budget was divided, a restore left no trace of what silent cells had gained. The cut counted them at the backup's hosts and host budget.

**Fix.** A coordinator that still has a lost version holds what the restore took from each such cell, as if an operator had taken it (`control/lost_version.cc`).

**Second fix.** If every coordinator has restarted too, or those that have not had missed the growth, the silent cell may have any number of hosts. Routers may have restarted as well, so no reserve is sure to be enough.
A restored version is therefore marked as unrecalled, until a coordinator that could poll up to the restore has entered its memory. While the mark and such a cell remain, all depth is withheld under a budget that has come to bind (`control/withholding.cc`).
To open accounts at every restore would count a silent cell twice, or stop service where nothing is divided. That was weighed, and not built.

**Cost.** After such a restore, a cut leaves only baselines until the silent cell confirms or is retired. That includes a restore while half of the coordinators had been down.

**Tests.** `SilentCell.ACutAfterARestoreOfAnUndividedBackup*`, `SilentCell.ACutAfterARestoreHolds*`.
