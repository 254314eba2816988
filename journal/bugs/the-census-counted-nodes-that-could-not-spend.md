# The census counted nodes that could not spend

- **Found by** independent, model-run checks of stops and refills, and a restored fault test. Each time the fleet left much of its cap unspent.
- **Cause.** There were three. Coordinators forgot a matcher's orderly stop after 2.5 s, though no planner had seen it. A second refill doubted hosts that had already been replaced. A removed region counted for its hosts' lanes, and not for its old cap.
- **Fix.** Coordinators keep that last report until the census drops the matcher. A doubt ends once all matchers are heard, with as many surviving hosts as ever ran at once. A former cap always bounds the count.
- **Cost.** None. A matcher that stops while no coordinator runs still counts until it is retired, if hosts stop with it.
- **Test.** `UnconfirmedCut.CostsNothingForNodesThatStoppedInOrder*`, `Census.ARestoreLeavesNoDoubt*` and `*ARegionThatIsRemovedAfterARestore*`.
