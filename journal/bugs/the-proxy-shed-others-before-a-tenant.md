# The proxy shed others before a tenant that was over its share

- **Found by** an independent, model-run check of callers. The other caller lost 75% of its calls, and the flooding tenant 32%.
- **Cause.** The library kept requests back by raw value. The gateway allowed for another order only if it saw two surfaces in a stream's last 64 requests.
- **Fix.** A gateway keeps the latest ranks of each product and surface, and names a share for each. The library keeps back no other kind. This applies only where the policy has weights or shares: the shares of kinds are noisier, and in a simulated shortage without weights they refused 15.6% of the best quarter, over its limit of 15%.
- **Cost.** A stream has 32 kinds at most, and the gateway itself refuses those beyond.
- **Test.** `ShedShare.AFloodOfOneKind*`, `OneLink.OnlyTheKind*`
