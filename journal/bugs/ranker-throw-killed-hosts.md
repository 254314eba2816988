# A ranker's throw killed its hosts

**Found by** an independent, model-run check of rankers.

**How it showed.** One request whose Score threw something other than a std::exception killed 3 of 3 hosts.

**Cause.** Lanes caught only std::exception, and nothing caught a throw from Begin, Open or Conclude.

**Fix.** Every call of a ranker's code is contained. A throw fails that request's baseline, or leaves it the deepest depth that can still be
concluded. One at start-up is an error that names it. A destructor cannot throw in C++.

**Tests.** `ThreadLanesTest.AThrowOfAnyTypeFailsTheBatchButKeepsTheItemsBeforeIt`, `OnLanes.AThrowOfAnyTypeInOpenFailsOnlyThatRequestsFurtherWork`,
`RankerFaults.AThrowInOpenLeavesASharedCallToTheOthers`, `RankerFaults.AThrowInConcludeGivesTheDepthBeforeOrARefusal`.
