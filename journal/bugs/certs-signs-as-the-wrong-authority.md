# With two authorities in `ca.crt`, new credentials were accepted nowhere

- **Found by** an independent, model-run check of the operator's tools.
- **Showed as** "made operator-cy", and then `certificate signature failure` on every link.
- **Cause.** `ca.key` was paired with the file's first certificate, unchecked.
- **Fix.** It is paired with the certificate that has its public key. Without one, nothing is made.
- **Test:** `CertificatesTest.SignsAsTheAuthorityWhoseKeyItHas`.
