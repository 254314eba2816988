# A renewed key outlived its host's revocation

- **Found by** an independent, model-run check of servers.
- **How it showed.** A host whose key `tariff certs` had renewed was revoked, and the key went on getting requests.
- **Cause.** Only the certificates of the join were in the registry, and they were listed once, at the moment of the revocation.
- **Fix.** `tariff certs` leaves the server a note of each machine's new serial numbers, and a server looks through its folder as it starts. Each turn at the store lists any certificate of a revoked machine that is not yet listed.
- **Cost.** A key that release 0.6.0 renewed, and that has left the folder, still needs `tariff certs --revoke`.
- **Tests.** `test_a_revocation_ends_a_renewed_key*`
