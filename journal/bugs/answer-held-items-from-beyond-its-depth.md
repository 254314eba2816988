# An answer held items from beyond its depth

**Found by** an independent, model-run check of rankers.

**How it showed.** With a gRPC ranker that drops or reorders items, 17 of 20 answers that were cut to a middle depth were not that depth's ranking.

**Cause.** The host took a response's n-th item to be the n-th that it asked for, and cut a call that spanned the depth's end by count.

**Fix.** In later stages an item's place is looked up by its id. In a first stage the host cannot know it, so no call there spans the end of a depth
that the request may get. That costs one more call for each such end, which the forecast counts. Declaring a spanned depth incomplete would save the
calls, but lose that depth after an error or a cut.

**Tests.** `RankerFaults.NoCallSpansTheEndOfADepthUnlessTheRankingKnowsItsPlaces`,
`RemoteRankingTest.PlacesALaterStagesItemsByTheirIdsWhateverTheRankerDropsOrReorders`.
