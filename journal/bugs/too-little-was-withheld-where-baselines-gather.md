# Too little was withheld where baselines gather

**Found by** an independent, model-run check of the budgets on real processes.

**How it showed.** After a missed cut a fleet of unlike classes spent 111% of its budget, in one run of two.

**Cause.** The share was reckoned as if baselines were spread evenly, and served where they enter. A host that they fill saves less than the share. Allowance could not move either.

**Fix.** The planner corrects the share by reported spend, at most every 2.5 s. A new planner starts again from the reckoned share.

**Tests.** `Withholding.FollowsWhatIsSpent` and `SilentCell.ACutIsMadeUpForThoughBaselinesGatherOnOneClass`.
