# A server erased what root had revoked

- **Found by** an independent, model-run check of servers.
- **How it showed.** With a umask of 027, `tariff certs --revoke` said "revoked", and the key went on working. A key that root renewed kept the server from restarting. A second authority was erased from `ca.crt` too.
- **Cause.** The new `ca.crt` belonged to root. The server took a file that it could not read for an empty one, and always wrote the whole file anew.
- **Fix.** A replaced file keeps its owner and mode, and a new key goes to the owner of the authority's key. A server leaves an unreadable `ca.crt` alone, and keeps what others have added. Revoking twice adds no second line.
- **Cost.** None.
- **Tests.** `test_what_another_user_writes*`, `test_a_revocation_ends_a_renewed_key*`
