# A few wild estimates spoiled the learned model

- **Found by** an independent, model-run check under odd inputs.
- **How it showed.** Forty estimates of 1e6 among thousands got a model stored that multiplied every estimate by about 1e-6.
- **Cause.** Outcomes were fenced and supplied gains were not, so the largest decided the fit.
- **Fix.** A sample is left out if its supplied gain is far beyond both the others and the outcomes' own range. Either test alone would drop sound
  data: rare large gains, or all estimates in another unit. The supplied baseline is drawn in as outcomes are.
- **Test.** `Learner.AFewWildEstimatesDoNoHarm`
