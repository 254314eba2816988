# A planner of 0.2.0 left depth withheld

**Found by** an independent, model-run check of the budgets' fixes.

**How it showed.** A 0.2.0 coordinator took over the planning while depth was withheld. The silent cell returned, and depth did not.

**Cause.** That release copies the share as an unknown field, and hosts obeyed it whatever else the plan said.

**Fix.** Matchers pass the share on only while the plan has a hold. It still applies during any later hold, until a newer coordinator plans.

**Test.** `SilentCell.HostsWithholdNothingOnceNoHoldIsLeft`.
