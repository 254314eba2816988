# Members whose certificate had another CN formed no quorum, and did not say why

**Found by** an independent, model-run check with certificates from an operator's own authority.

**Cause.** One authority signs members and clients, so etcd is told to take only the CN `store` for a peer. It logs the refusal below the level that is shown.

**Options.** Dropping the check would let a client's key vote. Allowing the member's own CN fails just as silently where each member has its own, and
splits the store during a renewal that changes it.

**Fix.** A member refuses such a `store.crt`, and one that lacks `serverAuth` or `clientAuth`, and names the cause. At a renewal it keeps the one in use.
A lone member has no peers, so its CN is free, as before.

**Test.** `test_store_certificate.py`.
