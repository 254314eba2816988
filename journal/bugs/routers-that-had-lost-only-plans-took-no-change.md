# Routers that were ahead only by plans took no change

- **Found by** an independent, model-run check of [the fix before it](routers-gave-up-a-cut-that-the-store-had-lost.md). 0.3.0 took the change.
- **How it showed.** The store went back by a few plans and the coordinators restarted. The store counted to 37, past the routers' 9, but they stayed named, and spent 2.1 times a new cut.
- **Cause.** A router stood until the leap of a restore or a refill. That rule dates from when a number was all that a coordinator knew of it, and stayed when routers began to state their last change.
- **Fix.** A router is heard again once the store is past its number and accounts for that change. Hosts already were, since they take any higher version that their matcher offers.
- **What still waits for a restore.** A router of 0.3.0, which states no change. And any under a divided budget: a lost plan may have moved allowance between cells, and only a restore holds that back until each has confirmed.
- **Test.** `NodesAheadByPlansAlone.*`.
