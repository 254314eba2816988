# Coordinators without colleagues hid their region

**Found by** an independent, model-run check of the fleet under partitions.

**How it showed.** Cut from the other coordinators but not from the store, they left their region silent in status, and its restarted matchers
never served.

**Cause.** They told routers that they reach control, though they could release no version. So the routers never turned to a neighbour.

**Fix.** They say so only while they can release what they hold, or can answer by a poll. Half of the coordinators can release, and still hide
their region from the other half. So those that hear no majority say that too, and routers then report through another region as well.

**Tests.** `Unheard.CoordinatorsThatHearNoColleagueDoNotHideTheirRegion`, `SplitControl.*`.
