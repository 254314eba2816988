# An overstated scorer is not tried under a low budget (open)

- **Found by** an independent, model-run check of the hosts' fixes, before release.
- **How it showed.** With 400 ms in the policy and 24 ms in truth, 200 of 200 requests got the baseline at a host budget of 0.5.
- **Cause.** A trial is sized by the clock, but the host gives it room by its allowance.
- **Fix.** None yet.
- **Test.** `KnownBugOfTrials.*`
