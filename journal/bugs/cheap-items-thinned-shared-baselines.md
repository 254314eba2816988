# Cheap items thinned shared calls until half of all baselines were refused

- **Found by** an independent, model-run check of the fixes to hosts. It was never released.
- **How it showed.** With calls of 15 ms and items at a tenth of the policy's figure, 45 to 47% of requests were refused, for good.
- **Cause.** [A fix](short-lists-made-a-full-one-overspend.md) sized items by the policy's figure until the request's own call was timed. A baseline in a shared call never is.
- **Fix.** Such baselines are packed by what was measured, as before that fix. Optional work keeps the policy's figure.
- **Two more causes,** in unit tests at a hundredth of the figure. Each request's first optional item ran alone and ahead of baselines, which now go first if they cannot wait.
  And the highest pace began near the policy's figure, which [spells](a-stutter-thinned-shared-calls.md) mend.
- **Tried.** Bounding the highest pace by each call's time, or leaving out the first 16 calls. Where a scorer drops nine items in ten, both still refused about 200 of 400.
- **What it left.** Many baselines that turned full at once [passed the budget](shared-baselines-that-turned-full-overspent.md).
- **Tests.** `SharedCalls.KeepUpWithBaselines*`.
