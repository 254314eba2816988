# A wrong cost in the policy misleads about idle classes (open)

**Found by** a simulation that edits the policy at random, and compares the result with a fleet that was given only the last policy.

**How it showed.** With the baseline's `item_cost_us` 100 times too high, the slower of two classes got no work, and the fleet spent 1.8 of 7.2
lanes. With it 300 times too low under a budget of 0.2 lanes, there were 24 plans in 10 s, and a tenth of the budget was idle. Nothing was refused in
the first case, and both end when the figure is mended.

**Cause.** By reading: a host learns the true cost only from its own work, and an idle one repeats the policy's figure. So an idle class seems far
slower, or far faster, than the one that works. A trial is made only when no class at all has time for a baseline.

**Fix.** None tried. A matcher could carry the error that one class has measured over to its idle ones.

**Tests.** `KnownBug.AnOverstatedCostOfTheBaseline*` and `KnownBug.AnUnderstatedCostKeepsPlans*`, both expected to fail.
