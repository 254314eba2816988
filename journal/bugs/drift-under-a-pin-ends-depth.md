# A drift of outcomes under a pin is taken for that depth's gain

- **Found by** an independent, model-run check of the learner's fixes.
- **How it showed.** Under `pin deep`, the gain went from 1 to -0.5, and none of 2,000 requests got depth after `unpin` until new outcomes came.
- **Cause.** Time had eight levels, over spans of equal size. The span in which the pin began held both the last comparisons and pinned outcomes, so its drift
  passed for the gain. And the search for a change compared pinned outcomes with earlier ones, so it found one of the gain wherever the level moved.
- **Fix.** Spans also end where the mix of depths turns (`learn/spans.h`). A change is sought only within spans, and a span with one depth counts for no depth's samples.
  On real processes, a true gain of 0.3 fell to -1.1 before, and stays at 0.29.
- **Cost.** Two pins in a row no longer teach the difference of their depths, which could not be told from a drift.
- **Tests.** `Retaining.ADriftUnderAPinIsNoGain` and the two after it.
