# The chart counted coordinators that could not vote

- **Found by** an independent, model-run check of the operator's tools.
- **How it showed.** One upgrade lowered `coordinator.replicas` from 3 to 1 and listed two new regions. Two of the three voters were deleted, and no change was taken again.
- **Cause.** The check for a majority counted the new `otherRegions`. Those have no vote until a majority of the old members lists them.
- **Fix.** The voters are read from the running StatefulSet's `--peers`, and other regions count only once that list has rolled out.
- **Cost.** Such a move takes two upgrades. A release of several regions may refuse to shrink during a rollout.
- **What is left.** The chart cannot see whether a listed coordinator runs. `helm rollback` renders nothing, so it can still delete a majority: `test_no_rollback_deletes_most_coordinators` expects that.
  A hook could refuse it, but would need a pod with rights to the cluster. The store's trick, a note on the claim that cannot change, would forbid every change of the count.
- **Test.** `test_coordinators_of_other_regions_count_only_once_they_can_vote`
