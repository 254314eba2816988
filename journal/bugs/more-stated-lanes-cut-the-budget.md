# More lanes in the policy cut a divided budget

**Found by** an independent, model-run check of budgets.

**How it showed.** Raising a class's lanes from 1 to 4 before restarting its hosts cut their spend from 1.2 lanes to 0.31, and 48% of requests were
refused.

**Cause.** A host spread its share over the stated lanes, of which it had only some.

**Fix.** It spreads it over the lanes that it has, up to the host budget of each.

**Tests.** `Lanes.AHostSpendsItsShareThoughThePolicyGivesItsClassMoreLanes`.
