# Under a long deadline, overload refused regardless of value

- **Found by** an independent, model-run check of budgets.
- **How it showed.** At 2 s, 32% of the most valuable fifth were refused and 29% of the least.
- **Cause.** A cell's shortest wait was capped at 1 s, and was compared with half of the deadline or more.
- **Fix.** The cap is the deadline where that is longer.
- **Test.** `Shedding.UnderALongDeadlineTheLeastWorthIsStillRefusedFirst`
