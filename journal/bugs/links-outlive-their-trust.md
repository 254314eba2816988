# A link outlived the certificate that opened it, and no key could be revoked

- **Found by** the developers, who had listed it under "What is not protected".
- **Showed as** links that went on after their certificate had expired or its authority had been dropped. One stolen key meant a new authority and a restart of every node.
- **Cause.** A peer was checked only in the handshake.
- **Fix.** Every one to three seconds a link compares the date and the authority's file with those of its last check, and checks the whole chain again if either matters.
  `tariff certs --revoke` appends a list to `ca.crt`, so no node needs another file. OpenSSL's own check of lists was no use: it wants a current list from every authority,
  and the authorities of 0.2.0 may not sign lists by their key usage. A process that exits now waits for a thread that is reading credentials.
- **Cost.** A fleet that lets its certificates expire now stops, where it went on until its links broke. Replacing and revoking the keys of hosts, routers, coordinators and clients
  at once, on real processes at 150 requests a second, refused none of 4,341 requests in two runs.
- **Tests:** `TrustTest.*`, `test_revoking_the_shared_key_puts_its_holder_out_without_a_restart`.
