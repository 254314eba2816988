# A cell that never ran took allowance, and kept it

**Found by** an independent, model-run check of budgets, twice.

**How it showed.** Under a divided budget, a cell that was listed but not started took a quarter of it, and 9% of baselines were refused.
With no budget divided, rolling such a cell back cut the region to a ninth for good.

**Cause.** The planner gave every pool a minimum, and the host budget if there was room, whether or not anyone reported it. Nobody could
confirm taking that back.

**Fix.** A pool that no matcher reports keeps what it has and is never raised. Giving it nothing would overspend, as it may be cut off. A
cell with no allowance and no live host gets no minimum. One whose hosts have all died keeps its minimum only out of what baselines leave.

**Cost.** A new cell gets its allowance from the first plan after its matchers report, and so needs a planner then.

**Tests.** `Reshaping.ACellThatIsListedAndNeverStartedTakesNothing`, `AbleHosts.ACellWhoseHostsAreDeadKeepsNothingThatBaselinesNeed`.
