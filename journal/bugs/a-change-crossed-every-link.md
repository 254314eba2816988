# A change crossed every link of a wide fleet

**Found by** `Growth.*`, once fleets formed themselves.

**How it showed.** With ten times the matchers, a gateway's fixed traffic rose from 28 to 76 KB a second.

**Cause.** A gateway now also links to its matchers' successors, and an operator's change crossed each link in both directions.

**Wrong guess.** Lists of matchers were most of the run's bytes, since each change sent a whole list. They now travel as changes, but all of that was before the test began to count.

**Fix.** Between a wide fleet's routers a change travels as a plan does: before work, to a peer without coordinators, or once a beat shows that it is lacking.

**Test.** `Growth.TenTimesTheCellsAtMostDoubleARoutersTrafficAndACoordinatorsLinks`.
