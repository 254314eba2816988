# An unreleased plan kept coordinators from replacing a revoked signature

**Found by** a simulated fault test, when another change moved a plan into the moment of its fault.

**How it showed.** Most coordinators died just as a plan was stored, and the rest restarted with new certificates. Once the old ones were revoked, a host that restarted could not serve.

**Cause.** The plan was never released, so routers stayed at the version before it. The restarted coordinators had only the stored one, and could sign no other.

**Fix.** Each version holds the digest of the last that its writer had released. A coordinator that cannot release asks a router for its copy, and signs that if the digest fits.
To go by the copy's signature would have let a forgery outlive its key's revocation.

**Cost.** 32 bytes in each version.

**Still open.** Coordinators that all restart without the store have no such digest.

**Test.** `Signers.ACoordinatorThatRestartsAlone*`.
