# The ledger lost more than it had to, and stalled a packaged host

- **Found by** a model-run reading of the manual.
- **Showed as** up to 10 s of records dropped after a stalled disk had recovered. Under the package's unit the host wrote to the disk itself, and so would stall with it.
- **Cause.** A full backlog was retried as rarely as a failure. The unit hid `/dev/shm`, which systemd clears after a dynamic user's crash.
- **Fix.** Records are taken again as soon as there is room. `TARIFF_LEDGER_MEMORY` names the memory, and the unit gives a runtime folder that it preserves (not run under systemd itself).
- **Not possible:** to lose nothing. While a disk stalls without end, a host must drop records, grow without bound or stop answering; it drops and counts them. And a record
  outlives its process only in memory that does, or on the disk, so a host with no such memory must lose the last ones or wait for the disk.
- **Tests:** `LedgerFileTest.TakesRecordsAgainAsSoonAsTheDiskDoes`, `LedgerFileTest.UsesTheMemoryThatItsUnitKeeps`.
