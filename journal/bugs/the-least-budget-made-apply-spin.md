# The least budget made `policy apply` spin

**Found by** an independent, model-run check of behaviour under stress.

**How it showed.** With `fleet_budget = 5e-324` the command never ended.

**Cause.** The budget is handed out in thousandths, and a thousandth of that is 0.

**Fix.** Nothing is handed out then. Validation stays as it is, since stored policies must still open.

**Test.** `Overload.ABudgetTooSmallToSliceGivesNothing`.
