# A value model that estimated only costs was taken for broken

**Found by** an independent, model-run check of clients and rankers.

**How it showed.** None of 40 valuable requests got depth, and the model's costs were dropped.

**Cause.** A baseline left at NaN counted as nonsense, after which each request has the mean value.

**Fix.** Such a request keeps its value and the model's costs, and gets the gains of a request without an estimate. If only the baseline is left, it
has the policy's quality. A NaN that the model itself writes there still counts as a fallback, so a model that has gone bad shows.

**Tests.** `Estimator.AModelMayLeaveTheQualitiesToThePolicy`.
