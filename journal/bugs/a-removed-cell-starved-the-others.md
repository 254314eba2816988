# A removed cell starved the others

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** A cell was removed by the manual while one of two coordinators was down, and then stopped. The other cell was cut to 0.3
of its 2.7 lanes, and refused half of the requests until someone listed the first as `retired`.

**Cause.** A budget that is a share shrinks with the hosts. The removed cell's hold was then taken off it a second time. Any such hold also
switched off, in every region, the limit on how much may be taken for a cut that has not arrived.

**Fix.** A removal is a cut that has not arrived, so the looser budget counts. The hold records that budget, and what the removal took from
it covers the hold. Everything else must fit the new budget by itself, for when the hold ends. So the other cells keep their allowances,
those can still move, and hosts that replace the removed ones wait. A budget in lanes does not shrink, so there the hold still takes its part.

**Cost.** Two new fields in a hold. Until the removed cell confirms or is retired, the fleet may spend up to the budget from before the removal.

**Tests.** `Reshaping.RemovingADeadCellTakesNothingFromTheOther`, `Planner.ARemovedSilentCellTakesItsPartOfAShareWithIt`.
