# A change was promoted without an answer

- **Found by** an independent, model-run check of staged changes. A product's only host was dead when a harmful change began. After 4,619 refusals and no answer, it was promoted. Release 0.4.0 does the same.
- **Cause.** Both sides were refused alike, and had a worth of 0. Latency has no figure without answers, and a figure that was absent was not checked.
- **Fix.** A step waits for answers to the change's users. With few of them, the intervals already made it wait.
- **A wrong guess.** We first waited for any figure of latency or worth. That passed our test and not the real fleet, where a refusal has a worth.
  We then waited for answers on both sides, and another check found that a change which ends an outage never passed.
- **Test.** `StepBook.NoChangePassesWhileNobodyIsAnswered`, `StepBook.AChangeThatEndsAnOutage*`
