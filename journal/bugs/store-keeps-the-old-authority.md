# After a change of keys nobody could get into the store

**Found by** an independent, model-run check of outside software, and one of the operator's tools.

**How it showed.** Open connections went on, but every new one failed: backups, restarted members and restarted coordinators.

**Cause.** etcd reads its authorities once, and libcurl keeps them for a day.

**Fix.** libcurl reads them for each connection. A guard restarts its etcd when they change: alone if it can be spared, or together with the others if
all are there. Strictly one at a time was rejected, since it can take longer than new certificates do to arrive.

**Tests.** `test_a_member_and_a_coordinator_take_up_a_new_authority`, `Rules.ANewAuthorityNeverCostsAQuorumThatCouldNotBeRegained`.
