# A silent cell keeps its part of a divided budget (open)

**Found by** the project's own tests. An independent, model-run check of the operator's tools met it in the upgrade from 0.1.0.

**How it shows.** The cells that are heard refuse baselines while a silent one's allowance is unspent. In the upgrade, the old cell held 2.7 of 3 lanes, and
half of the requests were refused until its turn came.

**Cause.** A silent cell may be serving behind a partition, so its allowance cannot be given to another. Nodes of 0.1.0 are silent to newer ones.

**What was considered, and not built.**

- *Divide so that any loss leaves enough.* In the test three of four like cells die, and baselines need two thirds of the budget. No division leaves every
  cell two thirds. In the upgrade, it is the old planner that divided the budget.
- *Free the allowance once every gateway has a version without it.* A gateway that starts or restarts behind the partition takes the cell's old version and
  feeds it, so the budget would be spent twice.
- *Let new coordinators speak protocol 1 to old matchers.* That would mend the upgrade alone, if the planner also knew which cells the gateways can reach.

**Test,** expected to fail: `KnownBug.ASilentCellKeepsMostOfADividedBudgetWhileTheOthersRefuse`.
