# A cap went to depth before baselines

- **Found by:** Independent, model-run checks of leases and of the core under load.
- **How it showed:** With no fault, 15 to 58% of a product on hosts of its own was refused under a cap, while another product ran optional depth. Without a planner it was 43 to 55%. A pool that ran only baselines beside cards refused 1 to 3%.
- **Cause:** A region's part went to matchers by their hosts' lanes, and a matcher's part went to pools by the plan's wishes. Neither looked at what baselines took. The plan gives a pool only their mean, and a floor scaled that down.
- **Fix:** `Apportion` covers each region's and each matcher's need before it divides the rest. `FormCrews` does the same for each product, over the pools that can serve it. `PoolNeeds` counts requests as they come, since a starved pool is sent little.
- **Cost:** A pool that runs no depth leaves its headroom idle: 30% of its need and up to half a lane. In the simulation of `CappedProducts.*`, the share of the optimum fell from 0.896 to 0.844, since cheap baselines now displace dear depth.
- **Test:** `Crews.EachPoolGetsItsBaselines*` over 200 random fleets, `CappedProducts.*` and `Apportioned.ALeaseCoversItsBaselines*`.
