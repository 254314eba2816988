# A slow product turned off shares and shedding

- **Found by** an independent, model-run check of callers. Beside an idle product of 60 s, a flooding tenant got 99% of another user's calls refused. Beside one of 10 s, valuable requests were refused as often as cheap ones.
- **Cause.** Tenants' debts and gateways' pressure were measured in the fleet's deadline, which is the longest.
- **Fix.** Debts go by the shortest deadline of any product, and each request's transit by its own product's.
- **Cost.** Beside a product with a short deadline, a tenant can run less far ahead of its share.
- **Test.** `TenantShares.AnIdleProduct*`, `OneGateway.DelayTakesDepth*`
