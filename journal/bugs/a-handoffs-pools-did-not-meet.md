# The two pools of a handoff did not meet

**Found by** reasoning about placement, and then simulated.

**How it showed.** In a region of 97 hosts, four had a product's baseline and three its heavy models. The fleet got 0.76 of the optimum, and the three idled. With the baseline on all the others it got 0.83.

**Cause.** A small pool keeps to a few shards, which its own key chose. Gateways picked a matcher only by the pools that have the baseline.

**Fix.** The plan gives such pools one key to choose by, and gives a pool without the baseline a share of the product's requests. [The design](../handoffs.md#pools-that-must-meet) has the options.

**Test.** `SmallPools.*`.
