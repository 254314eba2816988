# A ledger's reader never got past a torn segment, or into an emptied folder

- **Found by** an independent, model-run check of hosts.
- **Showed as** the same error on every call after a power cut; and as no records and no error once a host had restarted on an empty folder.
- **Cause.** The reader stayed at a damaged segment, and skipped numbers below its own, which an emptied folder uses again.
- **Fix.** Damage is reported once. The reader remembers the first bytes of each segment, which hold a time, and goes back to the first one that is no longer the same.
  The format is unchanged.
- **Tests:** `LedgerFileTest.TheReaderGoesOnAfterWhatAPowerCutTore`, `LedgerFileTest.TheReaderFollowsAHostToAnEmptiedFolder`.
