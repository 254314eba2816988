# A cap whose start was not stored was lost or miscounted

**Found by** an independent, model-run check of clients' records, on real processes. The last row was found by reading, and its figures are simulated.

| how it showed | cause | fix | after |
| --- | --- | --- | --- |
| A region that was cut off ran 6.79 lanes under a cap of 2, once its coordinators had restarted in turn. | They stated the time, but had released no version from which to work out a ceiling. Routers took that for "no ceiling". | They use the version that they have, and state the time only together with a ceiling that they have worked out. | 1.82 |
| With no coordinator, a cap never bound matchers that restarted after the gateways. | Only gateways and relays passed the time on. | Every node keeps it, and hosts too (`mesh/cap_clock`). | 2.75 under 3 |
| With the store down, nobody made up for a region that had never heard of the cap. | Silent hosts were taken to obey it. | They count in full unless their matchers had the last change. The others give up depth for that, down to the fleet's baselines. | 4.15 under 4.5 |
| Hosts joined while the store was down, and routers were then cut off: 3.7 to 4.4 lanes under 3. | Both sides counted by the stored census. | Coordinators remember the lanes that they have heard, and beats carry those with the time. That replaces the routers' memory of the last ceiling. | at most 3.15 |

**Cost.** Until the start is stored, a dead region that missed any change costs the others depth, as it does afterwards. A matcher that starts without coordinators believes a host's word on the time.

**Tests.** `OverdueCapOfThreeRegions.*`, `OverdueCap.BindsUnderRoutersThatAllRestart*`, `OverdueCap.IsMadeUpFor*`, `StaleCensus.*`.

**Still open.** Coordinators that all restart [forget hosts that the store never counted](../census.md#what-is-still-missed).
The same check saw 49% of one product refused, since its two hosts got no more than an equal share: `KnownBugOfOverdueCapsForProducts.*`. That is [mended within a matcher](making-up-for-a-timed-cap-went-wrong.md).
