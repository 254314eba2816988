# A drift of outcomes under a pin is taken for that depth's gain

- **Found by** an independent, model-run check of the learner's fixes.
- **How it showed.** Under `pin deep`, the gain went from 1 to -0.5, and none of 2,000 requests got depth after `unpin` until new outcomes came.
- **Cause.** By reading: what a fit keeps goes by the samples of the whole window, not by those since the change.
- **Fix.** Open, and none was tried.
- **Test.** None yet.
