# After a change of keys nobody could get into the store

**Found by** an independent, model-run check of outside software, and one of the operator's tools.

**How it showed.** Open connections went on, but every new one failed: backups, restarted members and restarted coordinators.

**Cause.** etcd reads its authorities once, and libcurl keeps them for a day.

**Fix.** libcurl reads them for each connection. A guard restarts its etcd when they change: alone if it can be spared, or together with the others if
all are there. Strictly one at a time was rejected, since it can take longer than new certificates do to arrive.

**What is left.** Another independent, model-run check replaced the authority while one of three members was down. The two others waited for it, so the new client key was refused and the old one let in.
A new identity needs a quorum of the others, and a new generation needs all.

**Tried and undone.** A running guard restarted its etcd under the same identity, after checking its log against etcd's commit index. That took up the authority and lost no change. But a third check
showed two ways in which it cost a quorum until the dead member returned: wrong files on one member for 8 s, and a damaged log in a store of five. It also needed an exception to the guards' first rule.

**Tests.** `KnownBugOfGuards.*` is expected to fail. `test_a_member_and_a_coordinator_take_up_a_new_authority`, `Rules.ANewAuthorityNeverCostsAQuorumThatCouldNotBeRegained`.
