# An overstated scorer was not tried under a low budget

- **Found by** an independent, model-run check of the hosts' fixes, before release.
- **How it showed.** With 400 ms in the policy and 24 ms in truth, 200 of 200 requests got the baseline at a host budget of 0.5.
- **Cause.** A trial is sized by the clock, but the host gives it room by its allowance.
- **Fix.** A trial is sized by the room that the knapsack will give it. Its call is believed at once: the pace used to creep towards it, 15 s a step.
- **Test.** `SchedulerRig.AScorerThatThePolicyOverstatesIsTriedUnderALowBudget`
