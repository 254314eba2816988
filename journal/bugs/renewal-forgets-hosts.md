# Renewing store.crt without `--hosts` locked everybody out

**Found by** reading, in an independent, model-run check of the store, and a later tester's run.

**How it showed.** The new certificate named no member, so every new connection failed.

**Cause.** `tariff certs` knew only the hosts on its command line, and the manual does not repeat them.

**Fix.** Without the flag it uses those given before, from the folder's file `hosts` and from its other certificates.

**Tests.** `test_a_certificate_that_is_renewed_without_hosts_still_names_the_members`.
