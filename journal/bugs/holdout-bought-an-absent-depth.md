# The holdout was served a depth that its estimate left out

- **Found by** an independent, model-run check under odd inputs.
- **How it showed.** About 50 of 250 requests got the holdout's depth though their estimates omitted it. With its scorer disabled, status compared
  against a depth that nobody got.
- **Cause.** The holdout looked neither at the depths on offer nor at the disabled scorers.
- **Fix.** Such a request goes to the market, and counts on neither side of the comparison.
- **Test.** `Experiments.ARequestThatCannotGetTheHoldoutsDepthIsOnNeitherSide`
