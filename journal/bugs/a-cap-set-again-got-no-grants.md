# A cap that was lifted and soon set again got no grants

**Found by** an independent, model-run check, whose operator set and removed caps at random.

**How it showed.** With no fault, the fleet's cap was removed and set again a few seconds later. Each region that had a cap of its own then served nothing until the caps were removed: 2,185 requests in one run.
The other regions kept only their opening floors, which end after 15 minutes.

**Cause.** There were two.

1. Coordinators and relays drop copies of a grant by its epoch and serial. A new cap has a new giver, which counts from 1 in the same epoch. So its grants passed for copies, for as long as the earlier cap had lasted.
2. The fleet's giver leaves unheard matchers' shares out of its pool. Those matchers still bid for the rest through their regions' givers, which so cut their leases, down to 0.
   Any first cap of the fleet did that for a round trip.

**Fix.** A copy must have the same cap too. A matcher that only one of its two givers has heard keeps what it has.

**Tests.** `OverlappingCaps.*`.

**A test rested on it.** In `KnownBugOfFloors.ALostRegionTakesMore*`, the dropped grants were those that make up for a silent region which may have heard the lift. The others so spent over 4.5 lanes, where only 3.6 are safe.
With 11 s between the changes, the unmended code also spent 3.6. The test now expects that figure.
