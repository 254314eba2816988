# A tenant escaped its share by stating low costs

- **Found by** an independent, model-run check of budgets.
- **How it showed.** A tenant with a share of 0.2 that stated a quarter of its costs took 60 to 70% of a cell.
- **Cause.** The matcher charged its forecast, which came from the tenant's own figures.
- **Fix.** Each final answer states the lane time that it took, and the matcher corrects the charge by that. Hosts of 0.2.0 state none, so their work
  is charged as forecast.
- **Test.** `TenantShares.GoByTheLaneTimeThatWasTaken`,
  `Shares.ASurfaceWhoseCostsTheValueModelUnderstatesIsHeldToItsShare`. The second held only once [both matchers](share-lost-on-the-standby.md) kept one share.
