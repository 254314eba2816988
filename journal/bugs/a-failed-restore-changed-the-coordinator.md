# A restore that failed let hosts go back, or deposed the planner

**Found by** an independent, model-run check of restores, in 3 runs of 3 each.

**How it showed.** The store stopped just as `tariff policy restore` ran. In one case hosts then served version 5 after 11, at twice a cap. In the other, leases ended and half of all requests were refused.

**Cause.** Before its write, the coordinator forgot that the store was behind, and the planner gave up its epoch. Nothing took either back.

**Fix.** Only an answer of the store changes what a coordinator believes of it. A planner keeps its epoch until a version names another.

**Cost.** None.

**Test.** `Restores.OneThatFails*`.
