# A store of one member lost a change under etcd 3.4.16

**Found by** an independent, model-run check of outside software.

**How it showed.** With a slow disk, a crash just after an acknowledged change lost it.

**Cause.** Before 3.4.21, an etcd that is the only voter answers before it writes its log.

**Fix.** The guard refuses those releases for a store of one member. With more, a write needs another member's log as well.

**Tests.** `test_an_etcd_that_cannot_work_is_named_at_the_start`.
