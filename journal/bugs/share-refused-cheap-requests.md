# A tenant with cheap requests was refused at a tenth of its share

- **Found by** an independent, model-run check of the fixes of shares.
- **How it showed.** Its items were 20 times cheaper than the forecast. 154 of 487 were refused as `OVER_SHARE`, beside answers at the deepest depth.
- **Cause.** The debt of baselines was corrected by measurement only for work that was held to the baseline.
- **Fix.** A baseline is never charged more than its whole request took.
- **Test.** `Shares.ASurfaceWhoseBaselinesAreCheaperThanForecastIsNotRefused`.
