# A trial that could not start took most requests' depth

- **Found by** an independent, model-run check of the hosts' fixes, before release.
- **How it showed.** Beside a depth with one item too long for the meter, 349 of 400 requests on an idle host got only the baseline.
- **Cause.** A neglected scorer was discounted for every request until it was measured, and a call that the meter never grants measures nothing.
- **Fix.** The gap between such trials doubles, up to 5 s.
- **Test.** `SchedulerRig.ATrialThatCanNeverStartTakesFewRequestsDepth`
