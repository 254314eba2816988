# Revoking one coordinator stopped hosts that heard of it before their matchers

- **Found by** an independent, model-run check of signed versions. [Signing](a-router-could-make-up-a-version.md) caused it, and no release had it.
- **Showed as** `NO_HOST` for 13% to 50% of 26 s of requests, on real processes. One of three coordinators had a certificate of its own, which was revoked, and hosts got `ca.crt` first.
- **Cause.** A matcher kept one signature, the first or that of the latest certificate. A host that distrusted it closed the link, and was offered the same again.
  A second copy of a version also lost its own signature as its frame was read.
- **Fix.** A router keeps every signer's signature, up to 32, and beats bring each over a link between routers once. A node that distrusts an offer's signer asks for the others.
  It holds back what follows on that link until one passes, which to the protocol is a slow network. After 0.5 to 1 s, or at a second offer, it closes the link as before.
- **Not chosen.** Sending hosts every signature: the revoked one may be the first by some milliseconds, so links would still close, and every host would pay for it at every version.
- **A router waits only for a version with the cells that it has,** since a link that stays open keeps its cells for later versions. Otherwise it closes the link and dials again.
- **Tests:** `Signers.HostsAndGatewaysMayHearOfARevocationBeforeTheirMatchers` (simulated: over 200 links closed in each run before, none now) and
  `Signing.ASecondCopyOfAVersionKeepsItsOwnSignature`. The script that found it had no refusal in three runs, one with the oldest certificate revoked.
  In simulated runs of 30 changes with one, two or five of six coordinators revoked at hosts and gateways, no link closed and every request was answered.
- **Cost.** A signature of 0.7 KB in one beat, for each version and signer that a link between routers has not carried. Hosts get further ones only when they ask.
