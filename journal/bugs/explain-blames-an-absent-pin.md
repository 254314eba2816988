# `explain` blamed a pin that did not exist

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** Requests that a share, pressure or a short deadline kept to the baseline were explained, and logged, as pinned.

**Cause.** The host named the cause, and knew only that the depth was fixed.

**Fix.** The matcher, which fixed it, names the cause. `SHARE` and `PRESSURE` are new values of `Explanation.Stop`.

**Test.** `Stops.NameAShareOrAPinWhicheverFixedTheBaseline`.
