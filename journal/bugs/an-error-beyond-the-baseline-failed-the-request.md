# An error beyond the baseline failed the request

- **Found by** an independent, model-run check of the connectors.
- **How it showed.** 200 of 200 requests were malformed or refused, though every item of their baselines was scored.
- **Cause.** A failure was the baseline's if that was not yet back, and a later call can return first.
- **Fix.** It is the baseline's only if the failed items are.
- **Cost.** None.
- **Test.** `RankerFaults.WhicheverItemFails*`
