# After a depth was added, one part's win dropped the rest of the model

**Found by** an independent, model-run check of clients and rankers.

**How it showed.** Callers without an estimate fell from all at the deep depth to none, once callers with estimates had reported outcomes.

**Cause.** A model has one list of names, so the next one started empty when they differed.

**Fix.** The model in force is carried over to the new names, by the code that gateways use to apply it.

**Tests.** `Learned.OnePartsWinAfterAChangeOfTheDepthsKeepsTheOthers`.
