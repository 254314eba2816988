# Revocations that were made at once were lost

- **Found by** an independent, model-run check of operators' tools. Eight `certs --revoke` side by side all exited 0, and three or four of the keys still worked.
- **Cause.** Each read `ca.crt`, added a line and replaced the file.
- **Fix.** They take turns, by a lock on the folder.
- **Cost.** None.
- **Test.** `TrustTest.RevocationsThatAreMadeAtOnce*`
