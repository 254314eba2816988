# A short slow spell rested the fast class

**Found by** an independent, model-run stress test on real processes.

**How it showed.** Under a divided budget whose baselines fit only on the faster class, all rankers turned ten times slower for 0.3 s. A quarter
of the requests were refused for the next 22 to 29 s.

**Cause.** Only the working class measured the spell, so the planner moved the whole budget to the other. A class without allowance cannot show that
it has recovered, and the planner [forgot its slow pace](a-slow-class-kept-winning-the-budget-back.md) with a half-life of 10 s, however short the spell had been.

**Fix.** Measure instead of forgetting. A class that is slower than the policy states keeps a probe: allowance for five baselines a second in each cell, and at most 5% of
its region's budget. The planner believes a quicker pace once it has lasted 1.5 s, which one report of an idle host's hopes does not. Other scorers,
which a probe seldom runs, count against the baseline's pace, and only that ratio still fades slowly.

In one run on real processes, 451 requests were refused after the spell, the last 2.5 s after its end. Before, 2,737 were, until 22.5 s. The budget still moves away for those seconds.

**Not built.** A half-life that grows with the age of the spell would mend short spells alone: after one of 12 s it would refuse for about as long again. Each of its
trials also risks the whole budget, where a probe risks a twentieth.

**Cost.** A class that is slower than stated for good, and not worth funding, keeps its probe for good. The probe's baselines are real answers.

**Test.** `SlowClass.GetsTheBudgetBackWithinSecondsOfASpellOfAnyLength`, beside the earlier bug's `SlowClass.LosesADividedBudget*`.
