# One dear estimate starved a region

**Found by** an independent, model-run stress check.

**How it showed.** One request that stated a cost of 1e8 was refused at once, yet the planner then cut its region's allowance to a third for 12 s.

**Cause.** The request was counted as demand at its stated cost: 20,000 lane-seconds of baselines.

**Fix.** No caller's cost counts as demand above 32 times the policy's figure, and a run of such statements is taken for a change of unit.

**Tests.** `Demand.OneCallersWildCostCountsForLittle`, `Statements.AreProbedAtThePolicysFigure*`.
