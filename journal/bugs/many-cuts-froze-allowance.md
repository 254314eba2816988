# Five cuts beside a silent cell froze all allowance

**Found by** an independent, model-run check of budgets behind partitions.

**How it showed.** With one region dead, the fleet's budget was lowered in five steps, and two live cells were then drained. They kept their
allowance, and a fifth of all baselines were refused until the region returned. One cut to the same budget refused nothing.

**Cause.** A pool kept four holds, and the fourth took in later ones with its own allowance and their version. A hold counts against the budget
that it ended under, so that allowance then counted against a budget which it had never fitted. The planner moves nothing while too much is committed.

**Fix.** Holds are merged across a cut only if the later one allows at least as much. So a silent pool keeps one hold for each step of a falling
staircase, and cuts and raises in turn add none. Versions stay bounded in two ways, both of which err towards spending less. With over four
holds a pool in the whole fleet, they are merged across the cuts that no planner has yet found to be missed. Past 4,096 they are merged across any.

**Tests.** `ManyCuts.*`.
