# The chart's coordinators kept no folder, and a rollback could change the store's members

**Found by** the developers, by reading.

**How it showed.** If an etcd of one's own lost a change while every pod restarted, nothing noticed. And `helm rollback` does not read the cluster, so it passed the chart's check of the members.

**Cause.** The coordinators' StatefulSet claimed no volume, and only a template checked the members.

**Fix.** Each coordinator has a volume. The store's claim names the members in an annotation, and Kubernetes lets no claim change.

That same rule stands in the way of the upgrade from 0.4.0:

| option | verdict |
| --- | --- |
| Delete the StatefulSet, but not its pods. | Tried on a real controller manager. It adopts the pods, fails to add their volumes, and never rolls them. |
| Give the StatefulSet another name. | The coordinators' addresses would change, and other regions list them. |
| Replace it from a hook. | All of a region's coordinators would stop unasked, and for good in a cluster without a storage class. |
| Ask the operator to delete it once. | Taken. With a guarded store, which does not go back by itself, the upgrade works without that too. |

**Cost.** A volume for each coordinator, and one step in the upgrade, and in a rollback of it.

**Tests.** `test_coordinators_that_were_installed_without_volumes*` and `test_the_stores_members_change_only*`.
