# A bad ledger disk kept its host from restarting

**Found by** an independent, model-run check of the record against every promise.

**How it showed.** A host that had served on beside a read-only or full disk exited at each start.

**Cause.** A failure of the first segment was taken for a wrong folder.

**Fix.** In a folder that already holds a ledger, it is treated as any later failure: records are counted as lost, and the disk is tried again. Any
other folder is still refused.

Another such check found that a host which could make no segment in a full memory then deleted its predecessor's unsaved ones, 24 of 100 grants. It now saves them, and goes on without that memory.

**Tests.** `LedgerFileTest.SavesAKilledHostsRecords*`, `LedgerFileTest.StartsOnADiskThatHasFailed*`.
