# Coordinators without colleagues hid their region

**Found by** an independent, model-run check of the fleet under partitions.

**How it showed.** Cut from the other coordinators but not from the store, they left their region silent in status, and its restarted matchers
never served.

**Cause.** They told routers that they reach control, though they could release no version. So the routers never turned to a neighbour.

**Fix.** They say so only while they can release what they hold, or can answer by a poll.

**Test.** `Unheard.CoordinatorsThatHearNoColleagueDoNotHideTheirRegion`.
