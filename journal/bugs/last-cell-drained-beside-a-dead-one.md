# Beside a dead cell, the last live one was drained without a word

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** One of two cells had been down whole for 12 s. A drain of the other exited 0, every request was refused, and status blamed the host budget at a spend of 0.

**Cause.** The hosts of a cell that nobody hears counted as running, since it may only be cut off. Status took a spend of 0 for all of an allowance of 0.

**Fix.** Routers also report by way of their neighbours, so a silent cell serves no gateway that is heard, dead or not. A read now names it among the absent, once the coordinator has had
2.5 s of other reports without it. Status says "no hosts" where the live ones are drained.

**Cost.** While a region is cut off, the last cell on this side cannot be drained, though that region still serves its own callers.

**Test.** `Unheard.AReadNamesACellThatIsDownWholeOnceTheOthersHaveHadTimeToReport`, `Unheard.NoBudgetIsBlamedWhereOnlyDrainedHostsRun`.
