# A cut with one standby and one host down ended all depth

**Found by** an independent, model-run check of the budgets' fixes.

**How it showed.** After a cut to 4.8 lanes, a fleet of twelve hosts spent 0.3, and no answer had depth.

**Cause.** That cell could not confirm the cut, so its whole pool counted at the old allowance, though the live hosts had the new one. They
also withheld, and were not counted as doing so.

**Fix.** The excess counts only the silent hosts once a matcher that no promise binds reports that the live ones have the version. Those
count among the hosts that withhold. The hold itself stays whole, so nothing rises.

**Test.** `SilentCell.ACutWithholdsOnlyForTheHostsThatMissedIt`.
