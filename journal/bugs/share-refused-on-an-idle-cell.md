# A share refused baselines on an idle cell

- **Found by** an independent, model-run check of clients and connectors.
- **How it showed.** Ten requests a second through the standby got three quarters of a tenant's requests refused, while the cell was 58% idle. 0.2.0
  refused none.
- **Cause.** Since [the matchers keep one share](share-lost-on-the-standby.md), any traffic through the partner was taken to want all that was left.
- **Fix.** Each matcher tells the other how many lanes the other tenants take through it.
- **Test.** `TenantShares.WhatTheOthersLeaveIsFreeThroughWhicheverMatcherTheyCome`.
