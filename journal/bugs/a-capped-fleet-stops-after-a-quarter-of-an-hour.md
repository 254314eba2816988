# A capped fleet stops after 15 minutes without coordinators (open)

**Found by** an independent, model-run review of the manual. One page gave it as a cost of leases, another said that the fleet serves on, and no known issue named it.

**How it showed.** In the budget library's simulator, baselines fit for 14 minutes after all coordinators died, and no longer at 16.

**Cause.** A floor ends after 15 minutes, so that a lost region's floor comes free with no operator. A matcher cannot tell dead coordinators from a partition behind which they have freed its floor.

**Fix.** [None is possible](../limits-of-floors.md#a-quarter-of-an-hour-without-coordinators) while a silent floor comes free by itself. Floors that never end would mend this, as the allowances of 0.3.0 did. A lost region's floor would then stay stranded until an operator retired it.

**Test.** `KnownBugOfLongOutages.*` is expected to fail.
