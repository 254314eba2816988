# A server's hung disk kept a revoked key alive

- **Found by** an independent, model-run check of the operator's tools.
- **How it showed.** While one server's disk hung, it acknowledged the changes of an operator whom another server had revoked.
- **Cause.** The thread that hears of revocations wrote them before it heeded them, and held the lock of the registry meanwhile.
- **Fix.** That thread only changes memory. The main thread writes.
- **Cost.** News reaches the disk up to 0.2 s later.
- **Tests.** `test_a_server_whose_writes_hang*`
