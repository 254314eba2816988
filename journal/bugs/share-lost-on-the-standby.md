# A share did not hold on the standby matcher

- **Found by** an independent, model-run check of budgets.
- **How it showed.** A tenant whose gateway could not reach the owner took 2.71 lanes, against a share of 0.72.
- **Cause.** Each matcher saw only its own orders, so the tenant seemed alone.
- **Fix.** The matchers tell each other their rates of requests in their beats. Each takes the part of a share that it has of the
  tenant's requests. Dividing by lanes spent was rejected: any split of them is then stable, also one that starves a side. Matchers that cannot hear
  each other each grant the whole share.
- **Test.** `TenantShares.HoldThroughEitherMatcherOrBoth`
