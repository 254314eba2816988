# A tenant took its share at a matcher, and again at its standby

All figures are simulated.

- **Found by** the fault tests, when they first ran without cells.
- **How it showed.** A surface whose costs were understated took 4.6 lanes, where its share is 1.6.
- **Cause.** Gateways chose between the two by capacity, which follows measured speeds and swung from 4.3 to 9.6. Neither knew of the other's requests, so each lent the tenant lanes that only seemed idle.
- **Fix.** Gateways compare lanes. Each matcher tells a host that host's part of its load by tenant, and the host passes it on.
- **Tests.** `Shares.ASurfaceWhoseCostsTheValueModelUnderstates*`, `Shares.HoldAcrossTwoMatchers*`.
