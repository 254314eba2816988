# One host's key could answer for every host

- **Found by** the developers, who had listed it under "What is not protected".
- **Showed as** nothing in a run: any holder of `host.key` could say another host's name, get its requests and answer them. A host could also put another's name in an answer.
- **Cause.** A certificate named only a kind, and the matcher passed on the name in an answer unchecked.
- **Fix.** A certificate named `REGION/CLASS/NUMBER` is good for that host alone, and `REGION/CLASS/any` for that class and region. The matcher checks the hello's
  name and its parts, and writes the name into each answer itself. `tariff certs --host-keys` makes such keys ahead, so no issuing service is needed, and then makes no shared one.
- **Not possible:** to protect a fleet whose hosts hold one key, since a thief then shows all that a host does. Nor can `tariff certs` make keys for hosts that nobody has named.
  So the shared key is still made without the flag, and works until it is revoked. The deployment guide uses the flag. Matchers of 0.2.0 accept the new keys, and check nothing.
- **Tests:** `StolenHostKey.*`, `HostCredential.*`, `CertificatesTest.HostsWithKeysOfTheirOwnGetNoSharedOne`, `tests/e2e/test_stolen_keys.py`.
