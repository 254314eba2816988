# A held-out request was explained as having no better depth

**Found by** an independent, model-run check of clients and rankers.

**How it showed.** 49 of 49 held-out requests, for which depth was worth 1,000, had the stop `DEEPEST`.

**Cause.** An experiment steers a request by making up its gains, and the host explained those.

**Fix.** The stop is `HOLDOUT`, or `EXPLORED` for a request that explores or is judged, and made-up worths are shown as 0.

**Tests.** `Steering.AnExplanationNamesTheExperiment`.
