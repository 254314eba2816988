# An undrained far region got no allowance

- **Found by** an independent, model-run check of budgets.
- **How it showed.** Baselines took about 0.7 of a divided budget. A region beyond the others' reach was undrained, and refused all its users for up to 9 s.
  In the simulator it refused them for as long as we watched, which was 9 s.
- **Cause.** Matchers count demand, and gateways send nothing to a cell without allowance. So the region had no demand and no reserve. The others' reserves filled the budget,
  and nothing was taken from them for its minimum. A very small minimum could also be dropped as not worth a cut.
- **Fix.** While a working region has nothing, the others' reserves give way by its minimum, and no cut is too small. Its users are then counted.
- **What remains.** In the simulator, with round trips of 260 ms, its users are refused for 3 to 4 s in all, as against 2 to 3 s in a fleet with room. The first plan comes over a second after the undrain,
  and allowance then moves in steps that each wait for a confirmation.
- **Tried and undone.** Giving it at once all that the others' baselines can spare, in place of its minimum. On three seeds each, its users' refusals went from 821 to 769 and
  from 967 to 868 in the two busiest fleets, and from 568 to 597 and 664 to 699 in the other two. Most come before any allowance can: the undrain, a cut, its confirmation and
  the raise each cross the long way, which takes 2 s unless the planner is in that region. A drained region that kept its part would idle it for as long as the drain lasts.
- **Tests.** `Draining.AFarRegionGetsItsAllowanceBackFromABusyFleet`. Expected to fail: `KnownBug.AnUndrainedFarRegion*`.
