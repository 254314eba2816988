# A stalled file system under `--certs` stopped a node

**Found by** an independent, model-run check of the clients.

**How it showed.** Within 5 s a proxy or gateway answered nothing, until the mount was back.

**Cause.** A timer and each handshake looked for renewed files on the only thread.

**Fix.** A thread of its own looks, at most one at a time, and holds no lock while it does. The client library so takes up renewed files at the dial
after the one that noticed them.

**Tests.** `TlsTest.AFileThatStallsHoldsUpNoHandshake`.
