# A price ran away from an idle class

**Found by** an independent, model-run check of mixed fleets on real processes.

**How it showed.** Only the accelerator had the heavy model, and it was three times slower than the processors at the first stage. The heavy model's
share fell to 0 within 16 s, while the accelerator idled at a price several hundred times too high. `status` blamed demand, and `explain` said that no depth was worth more.

**Cause.** The predicted price was sampled on the class that won each request. A request that went to a processor showed no steps at all, so the
prediction saw only requests that could pay the present price. It took the lowest of those for the bottom of demand and raised the price to it, again and again.

The planner had a flaw of the same kind: it took every class to have every scorer, and gave a divided budget to classes that could not spend it.

**Fix.** A sample also takes the depths that other hosts have, or that another class offers for under half the price. Cells report the depths that each
pool lacks, and the planner offers a class only the others. `status` says `full class` where one class is spent beside idle ones, and a request that
stopped for want of a scorer says `placement`. [Placement](../placement.md) has each change's own gain.

**Tests.** `Placement.*`, `PricedMarket.SaysWhenTheChosenHostLacks*`. Expected to fail: `KnownBug.ACrewRests*`.
