# A declared bound below the mean overspent

- **Found by** an independent, model-run check of the upper bound.
- **How it showed.** With `max_item_cost_us` at a hundredth of `item_cost_us`, a host spent 2.2 and 2.9 times its budget when short lists turned full.
- **Cause.** A declaration replaces the default bound, and each figure was checked only by itself.
- **Fix.** Such a policy is rejected. No release has the setting, so no stored policy is affected.
- **Test.** `PolicyFile.RejectsWithFileLineAndCause`.
