# A refill lost a floor that was granted

**Found by** an independent, model-run check of restores, on real processes.

**How it showed.** A region with the planner and the store was cut off as its floor rose. The other coordinators refilled an empty store, and the fleet spent up to 1.22 of its cap.

**Cause.** The planner granted a floor as soon as the store had it. A refill is sure only of released versions.

**Fix.** The planner grants no floor above the least in any version from the last released one on (`Giver::KeepTo`). Leases do not wait.
A first floor is granted at once, but ends with its lease. Holding that back too let a new fleet's leases swing between matchers: 15 refusals in `FullRegion.SeldomRefusesAsItFills`, which allows 2.

**Cost.** A floor rises with the next grant after its release, up to half a second later.

**Test.** `LeaseRules.AFloorRisesOnlyOnceNoRefillCanLoseThat`.
