# The first crew was sized by a mean that was still rising

All figures are simulated.

- **Found by** the fault tests, after a change of timing.
- **How it showed.** Two matchers each gave a tight budget to four hosts, where the load called for five. A host's failure would have idled more of it than is safe.
- **Cause.** The baselines' lanes are a mean over 0.5 s that starts from zero. Crews form after a second, when it read 0.19 and 0.20 of the budget, for about 0.24 later. The error is within what a crew tolerates, so the crews stood.
- **Fix.** A crew's size goes by the mean divided by the weight that it has gathered. Floors still go by the plain mean, since they follow it as it rises.
- **Tests.** `Crew.TakesATightBudgetAndIsSpreadOverThePool`.
