# Plans never settled beside a region without able hosts

**Found by** the project's own tests: `AbleHosts.DrainedHostsAmongAbsentOnesKeepNothing` held only on some seeds.

**How it showed.** The planner made ten versions a second without end, and the other region spent as little as 93% of the budget.

**Cause.** A step may idle a quarter of what a region has. So an allowance that was to reach 0 only ever shrank by a quarter.

**Fix.** Where no host works, a step may take a quarter of the region's even part.

**Test.** `AbleHosts.PlansSettleOnceARegionWithoutAbleHostsHasNothing`.
