# A cell that had been replaced inflated a later cut

**Found by** an independent, model-run check of budgets behind partitions.

**How it showed.** A cut-off cell was taken out of the policy, and as many hosts were added elsewhere. After a cut of the budget's share, the fleet
spent 122% of it for as long as the partition lasted. 0.2.0 did not.

**Cause.** Until a removal is confirmed, a share also counts the removed hosts. It counted those beside the new ones, though the fleet had never had
both.

**Fix.** That budget is now at most the one from before the removal, which follows later changes of the share. It rises to no more than a budget that
the silent cell may still have. A first form let it rise to any earlier budget, which the property test showed to overspend.
Another measured depth against the least of the budgets before several removals, so that removing dead cells one by one ended all depth.
An independent, model-run check found that. Depth now goes by the greatest (`Reshaping.RemovingDeadCellsOneByOne*`).
The same check found that capping the stored figure made a ratchet of a raise that is taken back, so it is capped only where it is used (`Reshaping.ARaiseThatIsTakenBack*`).

**Tests.** `Reshaping.ACutIsMadeUpForThoughOtherHosts*`, `Allowances.FitTheBudgets*`.
