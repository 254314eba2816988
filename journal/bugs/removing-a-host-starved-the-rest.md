# Removing one host starved the rest of its cell

**Found by** two independent, model-run checks, of budgets and of the operator's tools.

**How it showed.** With the standby matcher down, one host was drained and removed. Within 3 s the planner had cut the others from 0.9 to
0.1, and 21 to 30% of requests were refused until the standby returned.

**Cause.** The hold covered the whole old pool and needed both matchers. The planner took it off the budget and lowered the hosts that
stayed. That freed nothing, since the same hold covered them, so the next plan lowered them again.

**Fix.** The hosts that leave get a hold of their own, and those that stay confirm for themselves. The planner lowers no pool that a stuck
hold covers, which also stops the loop for holds that an earlier release stored.

**Test.** `Reshaping.RemovingAHostWhileTheStandbyIsDownTakesNothingFromTheRest`.
