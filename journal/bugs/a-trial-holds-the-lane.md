# A trial of a very long item holds the lane (open)

- **Found by** an independent, model-run check of the hosts' fixes.
- **How it showed.** A lone host of one lane refused about four baselines at each trial of an item of 250 ms.
- **Cause.** A trial does not ask whether its shortest call is longer than baselines can wait.
- **Fix.** None yet.
- **Test.** `KnownBugOfTrials.AnItemThatIsTrulyLongerThanTheDeadlineIsRunAndHoldsTheLane`
