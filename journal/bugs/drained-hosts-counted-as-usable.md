# Drained hosts counted as usable where others were absent

**Found by** an independent, model-run check of budgets.

**How it showed.** The three hosts that ran in a cell of twelve numbers were drained. They kept their allowance, and 16% of requests were refused.

**Cause.** The planner took the lesser of the live hosts and the undrained numbers, and never asked whether those were the same hosts.

**Fix.** It counts the hosts that are live, not drained, and not reported unable to rank.

**Test.** `AbleHosts.DrainedHostsAmongAbsentOnesKeepNothing`.
