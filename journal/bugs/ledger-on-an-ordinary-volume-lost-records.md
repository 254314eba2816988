# A ledger whose memory was an ordinary volume lost its records

- **Found by** an independent, model-run check of clients and connectors.
- **How it showed.** With `TARIFF_LEDGER_MEMORY` on a disk, the ledger held 0 of 2,000 grants, and counted none as lost.
- **Cause.** Since [files on a disk are no longer mapped](failed-ledger-disk-kills-the-host.md), the saver kept a copy of each segment from when it
  was new.
- **Fix.** It opens the segment at each save.
- **Test.** `LedgerFileTest.LosesNothingIfItsMemoryIsAnOrdinaryVolume`.
