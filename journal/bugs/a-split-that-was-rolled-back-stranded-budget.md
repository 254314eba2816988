# A split that was rolled back stranded budget

**Found by** an independent, model-run check of budgets behind partitions.

**How it showed.** Some hosts were given to a new cell that was never started, and that was rolled back. After a later cut the fleet spent 1.4 of 6
lanes, and no request got depth.

**Cause.** With no budget divided, the hosts took their allowance along to the new cell. The rollback left a hold on it, which nobody could confirm.

**Fix.** Hosts take allowance along only to a cell that already has some. A new cell gets it from the planner, which must hear that cell anyway
before the hosts can join it.

**Tests.** `Reshaping.HostsThatWereGivenToACellThatNeverStarted*`.
