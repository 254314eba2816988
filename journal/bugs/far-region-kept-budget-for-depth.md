# A far, quiet region kept budget that a busy one's baselines needed

- **Found by** an independent, model-run check of clients' records.
- **How it showed.** With two regions 200 ms apart under a divided budget, one refused 12 to 22% of its baselines for good while the other bought
  depth.
- **Cause.** Each region kept a reserve for the loss of any other, in reach or not, and no reserve could pass an even share.
- **Fix.** Reserves count only the origins in reach. A region first gets up to its share of the baselines that the plan can send it, and reserves for
  a failover come from the rest. Where all regions are in reach, the result is as before.
- **Test.** `Reach.AFarQuietRegionKeepsNoBudgetThatABusyOnesBaselinesNeed`
