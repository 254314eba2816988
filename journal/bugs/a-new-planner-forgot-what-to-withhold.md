# A new planner forgot how much depth to withhold

- **Found by** an independent, model-run check of budgets, as a lead. Shown in a unit test only.
- **How it showed.** While a cell had missed a cut, a change of planner put spend 13% over its mark, until it had been corrected again.
- **Cause.** The [correction by reported spend](too-little-was-withheld-where-baselines-gather.md) lived only in the planner's memory.
- **Fix.** A planner that finds a share other than the one it set takes the difference from its own reckoning as its correction.
- **Test.** `Withholding.ANewPlannerKeepsTheCorrection`.
