# A change passed for in force beside routers that refused it

**Found by** an independent, model-run check of the fixes to changes and restores, in 3 runs of 4.

**How it showed.** Routers held another history. `tariff cap set --wait` exited with 0, and the fleet spent 1.75 lanes under a cap of 0.6.

**Cause.** Such routers' reports are not filed. If none was filed earlier either, status named them, but left their region at the newest version.

**Fix.** No version is in force in a region with such a router.

**Cost.** None.

**Test.** `NodesAheadOfTheStore.NoChangeIsInForce*`.
