# Clicks were dropped as outliers

**Found by** an independent, model-run check of clients and rankers.

**How it showed.** An outcome was 1 for a click, plus up to 0.01 for time on the page. Every click was left out, status showed a lift of 0.7% where
it was 180%, and a model with no gain ended all depth.

**Cause.** The fence took its spread from the nearest four fifths of the outcomes, and dropped all beyond 50 spreads, however many.

**Fix.** The fence widens to any size that recurs: at least three times, and once in 5,000. Only a size 10,000 times both the spread and the policy's
gains is dropped however often it comes. A recurring error below that now counts as noise, which slows learning.

**Tests.** `RareEvents.ClicksAmongSmallCreditsCountInTheFitAndTheLift`, `RareEvents.AStrayOutcomeOrAStandInIsStillLeftOut`.
