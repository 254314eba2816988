# After a revocation, Java could not read ca.crt

**Found by** an independent, model-run check with stock software.

**How it showed.** The JDK's `CertificateFactory` threw on the revocation list in `ca.crt`. OpenSSL with `-crl_check` refused every certificate, since the
authority's key usage does not allow lists.

**Options.**

| where the lists go | fault |
| --- | --- |
| A file of their own. | Whoever hands out only `ca.crt`, as the units and the manual did, would revoke nothing and not be told. |
| A second trust file for callers. | Callers already have `ca.crt`, and the client library needs the lists. |
| PEM, from an authority that may sign lists. | Java still throws, and existing authorities cannot be changed. |
| **A line between the PEM blocks of `ca.crt`.** | Release 0.3.0 skips it, so nodes must be upgraded before the next revocation. |

Lists in PEM are still heeded. The next revocation rewrites those that the fleet's own key signed. A line that does not parse makes the whole file unusable,
so that damage lifts no revocation.

**Tests.** `TrustTest.ARevocation*`, `TrustTest.AListInPemHoldsBeforeAndAfterItIsRewritten`.
