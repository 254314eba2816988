# A silent cell keeps its part of a divided budget (open)

**Found by** the project's own tests. The upgrade from 0.1.0 met it too, and [that is fixed](an-upgrade-left-the-budget-with-the-old-cells.md).

**How it shows.** The cells that are heard refuse baselines while a silent one's allowance is unspent.

**Cause.** A silent cell may be serving behind a partition, so its allowance cannot be given to another.

**What was considered, and not built.**

- *Divide so that any loss leaves enough.* In the test three of four like cells die, and baselines need two thirds of the budget. No division leaves every
  cell two thirds.
- *Free the allowance once every gateway has a version without it.* A gateway that starts or restarts behind the partition takes the cell's old version and
  feeds it, so the budget would be spent twice.
- *Let allowance lapse unless the planner renews it.* The dead cell's would be free, but a region that is cut off, or a fleet without its store, would stop serving. Both are promised.

**Test,** expected to fail: `KnownBug.ASilentCellKeepsMostOfADividedBudgetWhileTheOthersRefuse`.
