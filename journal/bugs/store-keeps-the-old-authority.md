# After a change of keys nobody could get into the store

**Found by** an independent, model-run check of outside software, and one of the operator's tools.

**How it showed.** Open connections went on, but every new one failed: backups, restarted members and restarted coordinators.

**Cause.** etcd reads its authorities once, and libcurl keeps them for a day.

**Fix.** libcurl reads them for each connection. A guard restarts its etcd when they change: alone if it can be spared, or together with the others if
all are there. Strictly one at a time was rejected, since it can take longer than new certificates do to arrive.

**Second fix.** Another independent, model-run check replaced the authority while one of three members was down. The two others waited for it without limit, so the new client key was refused and the old one still let in.
A new identity needs a quorum of the others, and a new generation needs all. So there the guard ends its etcd and starts it again on the same files. The rule against that is for disks that change while no guard runs.
To catch one that has changed under etcd, the guard first asks for its commit index, and goes on only if the copy is sound and its log reaches that far. Otherwise the identity ends, and the store waits for the missing member.

**Cost.** The store is away for one election. Files that are swapped in the moment of the reload, for a copy that lacks only the last uncommitted entries, would go unnoticed.

**Tests.** `Guard.TakesUpANewAuthorityWhileAMemberIsDown`, `Guard.KeepsNoIdentityForANewAuthority*`, `test_a_member_and_a_coordinator_take_up_a_new_authority`, `Rules.ANewAuthorityNeverCostsAQuorumThatCouldNotBeRegained`.
