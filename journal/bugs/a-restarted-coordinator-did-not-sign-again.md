# A coordinator that restarted alone did not sign the routers' version again

- **Found by** an independent, model-run check of signed versions. [Signing](a-router-could-make-up-a-version.md) caused it, and no release had it.
- **Showed as** hosts that never served after a restart, on real processes. Two of three coordinators were down, the third was restarted with a new key, and the old key was revoked.
- **Cause.** It signed only what it had released, and it releases nothing until half of the coordinators hold it.
- **Fix.** It also signs the version that it holds for a router that says it has that version. It sends only the signature, so it releases nothing. A thief who lies about that
  gets a signature of a version that was stored.
- **Test:** `Signers.ACoordinatorThatRestartsAloneSignsTheRoutersVersionAgain`, which failed before. The script that found it passes.
- **Cost.** None measured.

## What is left

A coordinator cannot sign a version that it does not hold. If all restart while the store is down, each now takes up the version in its folder, once a router shows that this is the running fleet's (`Signers.*InTheirFolders`).

Without folders no fix exists (`KnownBugSigners.*`). The routers' copy is then the only one, and its only signature is the revoked key's. A true copy and a forged one look the same, so the new key would vouch for whatever the stolen one had made up.
