# A revoked operator was told that the fleet is out of reach

- **Found by** an independent, model-run check.
- **How it showed.** The command tried for its whole timeout, and exited with 4, not 7.
- **Cause.** In TLS 1.3 the coordinator's alert comes after the dialler's handshake is over, so it passed for a lost reply.
- **Fix.** An alert about the certificate counts as a refusal. The command tries each other coordinator once, and exits with 7 if none took the request. So it does if its own
  `ca.crt` lists it as revoked.
- **Test.** `test_a_revoked_operators_command_exits_with_7`.
