# Two errors misled a newcomer to servers

- **Found by** an independent, model-run check of the manual.
- **How it showed.** A renamed machine's host called its own folder a copy. `tariff rank` with a server's `env` asked for certificates that it had.
- **Cause.** The default name is the machine's, and the error did not mention `--name`. `env` lacked `TARIFF_TLS`.
- **Fix.** The error gives the flag, and `env` has the variable. The host still refuses, since a cloned disk looks the same, and two hosts would share a name.
- **Cost.** None.
- **Tests.** `test_each_mistake_in_joining*`, `test_a_revocation_ends_a_renewed_key*`
