# An overtaken doubt closed a sound link

- **Found by** a simulated fault test.
- **How it showed.** After a revocation, a host closed its link to a matcher, and called that one's version forged.
- **Cause.** A host waits for another signature of a version whose signer is revoked. If it takes a later version from its other matcher meanwhile, the first signs only that one.
- **Fix.** An offer that is older than the node's own version is dropped unused, and the link goes on.
- **Tests.** `Signers.HostsAndGatewaysMayHearOfARevocation*`.
