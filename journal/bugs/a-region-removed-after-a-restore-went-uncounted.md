# A region that was removed after a restore went uncounted

- **Found by** an independent, model-run check of budgets, as a lead. Shown in the simulator only.
- **How it showed.** Only one region's budget was divided. It was cut off across a restore, and then removed. After a cut to 4.5 lanes the fleet spent 6.6. With the region dead and
  left in, a cut of the fleet to that region's budget refused every request elsewhere.
- **Cause.** Without an account for the fleet, its figures were sums over the policy's regions. A removed region dropped out of them, a cut of a region's budget shrank them,
  and a cut of the fleet's took all of them out of the others' allowances.
- **Fix.** The sums are over every open account. They count against the loosest budget since the restore, and withheld depth makes up for the rest, as for any missed cut.
- **Tests.** `SilentCell.ARegionThatIsRemovedAfterARestore*`, `SilentCell.ThatHoldsARegionsBudget*`.
