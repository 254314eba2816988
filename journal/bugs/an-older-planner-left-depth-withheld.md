# A planner of 0.2.0 left depth withheld

**Found by** an independent, model-run check of the budgets' fixes.

**How it showed.** A 0.2.0 coordinator took over the planning while depth was withheld. The silent cell returned, and depth did not.

**Cause.** That release copies the share as an unknown field, and hosts obeyed it whatever else the plan said.

**Fix.** The plan names the version that set the share. Matchers pass it on only while a hold from that version or before remains.

**Test.** `SilentCell.HostsWithholdNothingOnceNoHoldIsLeft`.
