# A share refused baselines far below itself

- **Found by** an independent, model-run check of budgets.
- **How it showed.** A tenant whose baselines took a quarter of its share of 0.03 had a tenth of them refused, beside answers at the deepest depth.
- **Cause.** One debt decided both depth and refusal, and one deep request could take it past the point of refusal.
- **Fix.** Baselines have a debt of their own, and only that refuses. Debt from depth is no longer forgiven at a cap.
- **Test.** `TenantShares.DepthNeverGetsBaselinesRefused`
