# A second revocation kept the secret

- **Found by** an independent, model-run check of servers.
- **How it showed.** After `--keep-secrets`, a plain revocation announced a new secret, and the old one still admitted a host.
- **Cause.** A revoked machine counted as a repeat of the same command.
- **Fix.** The entry says whether its secrets have been replaced.
- **Cost.** None.
- **Tests.** `Registry.ASecondRevocationReplaces*`
