# A slow class kept winning the budget back

**Found by** an independent, model-run check of the budgets on real processes.

**How it showed.** The better of two classes turned ten times slower. The budget swung between them every two seconds, and 5% of requests were refused.

**Cause.** A host without work soon doubts its slow pace, and reports the policy's. So to close the class made it look best again.

**Fix.** While a class has little allowance, the planner lets its pace improve only gradually. It is then tried on a little, as it nears the other's.

**Cost.** A class that has recovered gets the budget back up to half a minute later. A trial of one that has not still refuses some: simulated, 0.23% of requests where
it was 1.25%. Since the changes for [drains](draining-the-funded-class-refuses.md), 12 seeds refuse one request in all. At a deadline of 80 ms, one seed of four refuses 30.

**Test.** `SlowClass.*`. A [probe](a-short-slow-spell-rested-the-fast-class.md) has since replaced the trials, and their costs.
