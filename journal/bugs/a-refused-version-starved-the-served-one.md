# Checks of a refused version starved the one that served

- **Found by** an independent, model-run check of the models.
- **How it showed.** A server's new version scored everything as NaN. A minute later, 107 of 400 requests for the earlier one were still refused.
- **Cause.** Each host checked it again every 5 s, with two runs of 4,096 items.
- **Fix.** While an earlier version serves, one that has been refused must pass runs of up to 64 items before it gets longer ones.
- **Not chosen.** Longer rests would only make the refusals rarer, and would delay a version that has been mended.
- **What is left.** A version's first check still makes the long runs, and requests can be refused behind them. Only those runs show that the new version takes shorter batches than the earlier one.
  Leaving them out would let it replace a version that works, and then fail every long request, so we kept them.
- **Test.** `test_a_refused_version_is_checked_again_only*`. `KnownBugOfChecks.ANewVersions*` is expected to fail.
