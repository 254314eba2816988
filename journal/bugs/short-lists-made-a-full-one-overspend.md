# After short lists, a full one overspent

- **Found by** an independent, model-run check of the rankers' interfaces.
- **How it showed.** After 5 s of lists of 2 items, an in-process ranker with costly calls got a whole stage as one call of 200 ms, and its host spent 1.16 times its budget.
- **Cause.** Such a ranker does not say how many items a call found, so the pace fell a hundredfold.
- **Fix.** Until a request's own call has been timed, its calls are sized by at least a fifth of the highest pace that the scorer has had, and where calls are not shared, of the policy's figure.
  Lanes have room for that much. The highest pace halves in ten minutes.
- **Cost.** One more call for each scorer that the policy overstates over five times. Shared calls are thinner for a while after the pace has fallen that far.
- **What is left.** The bound is lower than the truth if a host has seen only short lists since its start, or for over ten minutes, and its calls are shared or the policy's figure is too low.
- **Test.** `Fears.ASpellOfShortLists*`
