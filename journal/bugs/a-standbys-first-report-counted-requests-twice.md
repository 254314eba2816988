# A standby's first report counted requests twice

**Found by** `DividedBudget.RequestsAreCountedOnceWhileGatewaysChangeMatchers`, once pools had changed the order in which a matcher tries idle hosts.

**How it showed.** Just after gateways had changed matchers, a plan took a demand of 1,000 requests a second for 1,647. That happened on one seed of 40.

**Cause.** The seats begin to report together only when the standby has had requests. Its first such report covered 121 ms, at 784 a second. The owner had reported 500 ms, at 863 a second,
some 6 ms before, and so did not report again. The planner added the two rates.

**Fix.** Under a divided budget, the standby's count is taken over the owner's period if that is longer.

**Test.** The one that found it.
