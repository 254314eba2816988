# A near miss leaves a valuable request with its baseline (open)

- **Found by** the maintainers, when one seed of the takeover's fault test fell to 0.872 against its bound of 0.89.
- **How it showed.** 3.7 s after the takeover, a request of value 113 ran 127 ms of optional work and was answered at the baseline (simulated).
- **Cause.** Other requests' baselines interrupted it, and it ran out of time before it completed any depth. We first blamed a chance stall, and
  loosened the test for that. An independent, model-run review rejected this, and the trace shows no stall.
- **Fix.** None yet. The bound is as it was, and that seed is expected to fail it. Its first 6 s, with the takeover, must still pass.
- **Test.** `KnownBug.AValuableRequestThatJustMissesItsDepthGetsOnlyTheBaseline`
