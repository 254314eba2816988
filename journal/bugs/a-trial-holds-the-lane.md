# A trial of a very long item held the lane

- **Found by** an independent, model-run check of the hosts' fixes.
- **How it showed.** A lone host of one lane refused about four baselines at each trial of an item of 250 ms.
- **Cause.** A trial does not ask whether its shortest call is longer than baselines can wait.
- **Fix.** An item of over a quarter of the deadline is tried only if the meter has room now, and the host has another lane or has had no request for
  ten such items. The explanation of a trial that did not run now gives the forecast and `DEADLINE`, where it gave the discounted cost and `PRICE`.
- **Cost.** If the policy wrongly puts one item that high, one-lane hosts find out only in a quiet moment.
- **Tests.** `SchedulerRig.AnItemThatIsLongerThanTheDeadlineIsNotTriedOnALoneLaneInUse`, `Forecasts.ATrialThatIsNotBoughtIsExplainedByItsForecast`
