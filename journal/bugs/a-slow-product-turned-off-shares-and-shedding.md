# A slow product turned off shares and shedding

- **Found by** an independent, model-run check of callers. Beside an idle product of 60 s, a flooding tenant got 99% of another user's calls refused. Beside one of 10 s, valuable requests were refused as often as cheap ones.
- **Cause.** Tenants' debts and gateways' pressure were measured in the fleet's deadline, which is the longest.
- **Fix.** Debts go by the shortest deadline of any product, and each request's transit by its own product's.
- **Cost.** Beside a product with a short deadline, a tenant can run less far ahead of its share.
- **Still open.** In a simulation, such a product costs the others 3% of their lift, and 10% after a cut. Pacing the price loop by the shortest deadline made that 7% and 13%, and was not kept.
- **Test.** `IdleSlowProduct.*`, `KnownBugOfSlowProducts.*`, `TenantShares.AnIdleProduct*`, `OneGateway.DelayTakesDepth*`
