# Empty lists made full ones seem cheap

**Found by** an independent, model-run check of rankers.

**How it showed.** Among requests with empty retrieval lists, idle hosts refused 30 of 30 with full ones.

**Cause.** A call was credited with the items asked for, however few there were. The pace collapsed, and the next full call seemed to hang.

**Fix.** A call that returns far fewer items than its scorer usually does only bounds the work, and teaches nothing if the forecast lies within those
bounds. Crediting just the returned items was rejected: a scorer that drops most of them would seem many times slower.

**Tests.** `RankerFaults.EmptyListsDoNotMakeFullOnesSeemCheap`.
