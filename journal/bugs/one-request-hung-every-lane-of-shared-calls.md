# Where calls are shared, one request hung every lane

- **Found by** an independent, model-run check of the rankers' interfaces. 0.2.0 has it too.
- **How it showed.** With `BatchItems` 32 and a baseline of 128 items, one request that hung took all four lanes of three hosts, and every later request was refused.
- **Cause.** Only unshared calls kept the rule that a scorer's first items run alone. A stage that no one call held went to all idle lanes at once.
- **Fix.** Both keep it. Such a stage begins with one item, since the other lanes wait for that.
- **Cost.** One more call for each scorer whose first stage does not fit a call, on hosts of several lanes.
- **Test.** `OrderOfCuts.ARequestThatHangsHoldsOneLaneWhereCallsAreShared`
