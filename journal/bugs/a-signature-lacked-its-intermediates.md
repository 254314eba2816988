# A signature lacked intermediates that only the coordinator's ca.crt had

- **Found by** an independent, model-run check of signed versions. [Signing](a-router-could-make-up-a-version.md) caused it, and no release had it.
- **Showed as** hosts that stayed unready after an upgrade from 0.2.0, on real processes. They trusted the root. The coordinators' intermediate was in the other nodes' `ca.crt`, and not in `coordinator.crt`.
- **Cause.** The signer was only the chain in `coordinator.crt`.
- **Fix.** It also has every intermediate between that and a root which the signer's own `ca.crt` has.
- **Test:** `Signing.TheSignerBringsIntermediatesThatOnlyItsOwnAuthoritiesName`, with two levels, which failed before. The script that found it passes.
- **Cost.** Those certificates' bytes with each version, in such fleets only.
