# More store replicas stopped the store

**Found by** an independent, model-run check of Tariff beside other software.

**How it showed.** `helm upgrade` from three members to five hung. Once two of the first pods had been replaced, the store had no quorum.

**Cause.** Members with different lists ignore each other. The new pods waited for the old ones to get the new list, and the StatefulSet waited for the new pods.

**Fix.** While the store runs, the chart rejects another list, and gives the steps: delete the StatefulSet, which keeps its volumes, and upgrade again.
Two designs lost without being built. A hook that restarts all members cannot reach those of other regions. The list in an immutable field would also stop `helm rollback`, but no installed chart could be upgraded to it.

**Cost.** The operator takes one more step. `helm rollback` and `helm template` do not read the cluster, and so are not checked.

**Tests.** `test_the_stores_members_change_only_by_the_manuals_steps`, which grows a store to five on a real API server.
