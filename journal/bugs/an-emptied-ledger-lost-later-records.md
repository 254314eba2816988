# An emptied ledger lost its later records

**Found by** an independent, model-run check of keys, moves and the ledger.

**How it showed.** After the files in a running host's folder were deleted, 139 of 139 later grants were missing, and none was counted as lost.

**Cause.** The host wrote on into the deleted file, and never made the link to its memory again.

**Fix.** The saver notices within a second. It copies the segment again, or has a host without such memory start the next one.

**Tests.** `LedgerFileTest.GoesOnInAFolderThatIsEmptied*`.
