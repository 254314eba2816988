# The planner counted requests twice, or not at all, when gateways changed matchers

**Found by** a model-run review that ran the fault tests on other seeds.

**How it showed.** `DividedBudget.HostsThatComeAndGo*` failed on 8 of 20 seeds, since versions were written. Their plans were for 564 to 1,798 requests a second, where 1,000 came.
In `DeepCut.OneThatLeavesLittle*` one plan was for 75 of a region's 1,100, and 71 requests were refused half a second later. All of this is simulated.

**Cause.** A cell's demand is the sum of its matchers' latest reports, which covered different periods. When hosts fail or fill, gateways go to the standby for a moment.

**Fix.** Under a divided budget, while the standby has requests, a matcher that reports asks its partner to report too, by an urgent beat. A coordinator waits at least 5 ms for the second report before it sums.

**Cost.** Two more beats for each such pair of reports. A matcher of 0.2.0 only answers the beat.

**Still open.** Without a divided budget the miscount remains, and can cause a needless plan of routes. The same rule there shifts the timing of every simulated run, and six tests that hold
only on their seed then missed their bounds narrowly. There was no time to trace those.

**Test.** `DividedBudget.RequestsAreCountedOnce*`.
