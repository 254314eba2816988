# A failed or full ledger disk killed the host

- **Found by** an independent, model-run check of hosts.
- **Showed as** SIGBUS within 2 s of I/O errors on XFS, or of a full btrfs.
- **Cause.** The disk's copy was written through a shared mapping, where an error is a signal. The reader, and a host without shared memory, mapped such files too.
- **Fix.** Only files in memory are mapped. Others are written and read by system calls, with the first frame last, so that a record is still whole or absent. A full segment is
  flushed before its memory is given back. Without shared memory, a record now costs two system calls.
- **Test:** `LedgerFileTest.OutlivesADiskThatTakesItsPagesAway`.
