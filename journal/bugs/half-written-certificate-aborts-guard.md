# Renewing store.crt in place aborted the guard

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** If the file was empty when gRPC looked, the guard aborted, with its etcd. A byte order mark stopped etcd, and a certificate that
named no member locked everybody out.

**Cause.** gRPC and etcd read the operator's files themselves, unchecked.

**Fix.** They read files in memory, which the guard writes from a credential that it has loaded and that names its member. A copy in the member's
folder would have put the key on that disk, and would fail when the disk is full.

**Tests.** `test_a_member_serves_on_whatever_is_put_in_place_of_its_certificate`.
