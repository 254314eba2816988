# A router's key could pass an earlier version for current

- **Found by** the developers, when versions were first signed.
- **How it showed.** In the simulator, matchers gave a restarted host their first version and answered its read with that. The host served on it.
- **Cause.** The answer to a read was the last router's word.
- **Fix.** A coordinator signs the answer over the asker's nonce. See [what a shared key can do](../stolen-keys.md), which also has the case that is left.
- **Tests.** `AStolenRouterKey.Cannot*`, and `Signing.*Read*` with real keys.
