# A cut that missed a region left the fleet over its budget

**Found by** the project's own tests, which took it for a limit. An independent, model-run check of clients' records measured it.

**How it showed.** One of three regions was cut off with its users, and the fleet's budget was cut from 1 to 0.4. The fleet went on
spending 126% of that.

**Cause.** The others made up for 5% at most. [An earlier attempt](../allowances.md#a-cut-below-the-baselines-cost) had lowered their
allowances by all of it. That starved them when they took over the region's users, since nothing may rise while the ceilings are over budget.

**Fix.** The others keep their allowances, and so their hard limits. The plan names a share that optional work must leave unspent, and each
host slows its token bucket by it. Baselines do not pass that bucket, so they have the whole allowance at once, with no planner. The share
falls to 0 with the first plan after the cut is confirmed. The same run now spends 93%.

**What no design can do.** Let the region that is cut off hold `H`, and the others' baselines need `b`. No message reaches it, so it acts as
in the run without a cut, where it may rightly spend `H`. The others see the same whether it spends `H` or is dead. So:

1. If `H + b` is over the new budget, either the budget is passed or baselines are refused. We keep the baselines. The only way out is for a
   region to give up its allowance whenever it is cut off, which would turn every partition into an outage.
2. The others must withhold depth for a dead region too, until it returns or its cells are retired.

**Cost.** That depth, and a new field in the plan. It takes a planner, and about two seconds to find the region silent. A token bucket holds
the mean, so a single second may pass it. Hosts of earlier releases withhold nothing.

**Tests.** `MissedCut.*`.
