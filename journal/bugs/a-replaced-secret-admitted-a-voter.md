# A replaced secret admitted a voter

- **Found by** an independent, model-run check of servers.
- **How it showed.** A server that had missed a revocation found no store, and admitted the revoked machine with its old secret. The others merged that. By reading, the same secret could revoke a sound voter.
- **Cause.** Without the store, the secret was checked against a registry that might be old, and the result was final.
- **Fix.** Such an entry is provisional. It names its secret's number and revokes nobody. Any registry with a later secret voids it, and only a turn at the store settles it.
- **Cost.** The replaced folder is revoked a few seconds later, once the store is back.
- **Tests.** `Registry.AReplacedSecretNeither*`, `Registry.ASettledReplacement*`
