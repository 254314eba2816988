# Outcomes whose delay depends on them spoil the gain

- **Found by** an independent, model-run check of the learner's fixes.
- **How it showed.** Where depth adds 0.2: with dwell times reported as users leave, the model said 0.007 and depth ended. With zeros 5 s behind
  clicks it said 0.8 to 0.96. A planner's restart while clicks trailed zeros by 20 s ended depth for 30 s.
- **Cause.** By reading: the window knows only early and late reports, so the newest answers are judged by their short stays alone. Answers of one
  tick share a stamp, so the edge of a hold lets in clicks without their zeros. A new planner gets the old answers' clicks and the new answers' zeros.
  The first and the last came with [the fix for sorted batches](clicks-reported-first-ended-depth.md).
- **Fix.** Once delays are seen to follow the outcomes, a round uses only answers before a watermark (`learn/delays.h`). For the outcomes above the mean, and for
  the others, that is the latest answer that they have reached, less how far out of order they arrive. A sorted batch is in order, so it is used as soon as it ends. Dwell
  times are out of order by their whole tail. Receipts from before the planner's start count as evidence of the delay, but are not learned from.
- **The same mistake elsewhere.** Whether a sample is kept must not depend on when it comes. A delay longer than the window made it fall back on the order of arrival, which
  judged a newly explored depth by its clicks alone. It now keeps a share of a longer stretch, by the samples' ids. Gateways keep less of a burst of zeros than of a
  trickle of clicks, and the fit ignored those weights, so neighbours' chances are now evened. The end of a judge or of `enabled = false` counts as a start.
- **Options that lost,** by reasoning. A fixed wait of the longest delay would hold every finished batch for as long again. Weights by the chance of having arrived
  fail where the newest answers have none of one kind.
- **A wrong guess.** Five standard errors for the dependence let the first 150 dwell times through in 7 of 30 seeds. At 2.5, none of 30 did.
- **On real processes,** with made-up outcomes and a true gain of 0.3, the stored models said: for dwell times 0.01 to 0.04 before and 0.31 after; for zeros 5 s late up to
  0.88, and 0.27 to 0.32; across a restart with clicks 20 s late 0 for 30 s, and 0.30 throughout.
- **Cost.** Learning lags by the longest delay, also after a restart, when the model in force stays. The window can take twice the samples, within the same bytes.
- **What cannot be known.** A kind of outcome of which no report has come yet. So [equal outcomes wait](equal-outcomes-were-believed-too-soon.md).
- **Tests.** `SteadyReports.*` and `Window.*`.
