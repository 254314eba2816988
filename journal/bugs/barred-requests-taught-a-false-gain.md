# Requests that could not have a depth taught a false gain

- **Found by** an independent, model-run check of the clients.
- **How it showed.** 30% of requests lacked the deep model's feature, and had outcomes 0.6 higher for other reasons. The depth added 0.3. The fleet learned about -0.28, and an idle host gave it to at most 21% of the others.
- **Cause.** A sample said which depth was served, but not that the others were barred. So those requests stood for the baseline, beside the others' deep answers. They also counted as outcomes enough for the baseline, which ended its exploring.
- **Fix.** A sample names its *stratum*: the depths that the ranker excluded, the size of a short timeout, and whether the estimate left a depth out.
  Each stratum has its own level in the fit, and its outcomes end exploring only where it has two depths to compare.
- **Cost.** Up to 7 bytes in such a request's receipt. Until hosts, gateways and the planner are all upgraded, some samples lack their stratum.
- **What is left.** A value that a model rejects only when it runs marks nothing, nor does a missing feature at a host that lacks the model. See `KnownBugOfStrata`.
- **Tests.** `Seeds/Strata.*`, `Estimator.AReceiptTellsApartRequestsThatWereKeptFromDifferentDepths`, `LoneHostOfTwoDepths.NamesTheDepthsThatItsRankerExcludedIfAReceiptIsWanted`

Three other ways lost on paper.

- To drop those samples would stop all learning while no caller sends the feature, also for the depths that they can have.
- To fit only explored samples leaves the bias, since a barred request that explores still ends at the baseline.
- To go by the answer's warning would set apart every deep answer of a ranker that warns only at depth, and nothing would compare with them.
