# A cut that missed an heir overspent

**Found by** an independent, model-run check of caps, on real processes.

**How it showed.** A standby was cut off with its region's hosts. The fleet's cap was cut from 8 lanes to 3, and the fleet went on spending 1.34 to 1.44 of that.

**Cause.** The planner made up only for what silent matchers held. The standby held nothing: it lent its owner's floor, as a share of the old figure.

**Fix.** What a matcher leaves to heirs that have not answered for 1.2 s counts as a silent share. So the others make up for it, and plans and status call it stranded.

**Cost.** The others serve less depth until the standby returns or is retired.

**Test.** `Heirs.ACutThatOnlyAnHeir*`.
