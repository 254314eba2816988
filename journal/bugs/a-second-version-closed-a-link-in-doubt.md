# A second version closed a link that was waiting for a signature

- **Found by:** `Signers.HostsAndGatewaysMayHearOfARevocationBeforeTheirMatchers`, once a change to leases had moved its timing.
- **How it showed:** One link was refused after a revocation that its other end had yet to hear of. No request was lost.
- **Cause:** A node that waited for another signature of one version closed the link if the next version came first.
- **Fix:** The later version waits in the earlier one's place. It must pass the same check, within the same time.
- **Cost:** None is known.
- **Test:** The same.
