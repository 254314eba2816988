# A restore beside a split cell spent the budget twice

**Found by** an independent, model-run check of the budgets on real processes.

**How it showed.** Hosts were added after a backup, and cut off with the standby. After the restore the fleet spent 197% of its budget.

**Cause.** The owner ended the restore's hold on the word of every host that the backup listed.

**Fix.** A restore's hold needs both matchers. A lone one returns only the shares of hosts that have acknowledged the restore. The same run spends 99%.

**Test.** `SilentCell.ItsStandbyMayBeFeedingHostsThatTheBackupLacks`.
