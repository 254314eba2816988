# Half a second without hosts cost a tenant its depth for a minute

- **Found by** an independent, model-run check of clients and connectors.
- **How it showed.** After a cell's hosts had stalled, a tenant far below its share got only baselines for 14 to 80 s.
- **Cause.** Debt is kept in units that scale with the cell's lanes. With no lanes, one request owed dozens of them.
- **Fix.** A survey that finds no lanes changes no account. Debt beyond the first unit is kept as lane time when the unit changes.
- **Test.** `TenantShares.AMomentWithFewHostsCostsNoDepthAfterwards`.
