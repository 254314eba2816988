# A host with a full disk could not restart after a revocation

- **Found by** an independent, model-run check of servers.
- **How it showed.** It exited with 8 at each start.
- **Cause.** A failed write of the registry was fatal at the start, though only a warning later.
- **Fix.** A folder heeds news in memory first, and writes it when it can.
- **Cost.** None.
- **Tests.** `test_a_host_that_cannot_write_restarts*`
