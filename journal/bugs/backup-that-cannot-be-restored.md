# `store backup` saved what could not be restored

**Found by** an independent, model-run check of the store.

**How it showed.** With one bit flipped on the first member it said "saved", replaced the earlier file, and the restore failed after a minute. It
would also put an empty store over a good file, and save more than `restore` takes.

**Cause.** It checked only the transfer.

**Fix.** It checks the bytes that it is about to save, and turns to the next member. It keeps a file that holds a later version than the store. A
database of over 512 MiB is defragmented, and refused if that does not help; no test makes one so large.

**Tests.** `Database.ADamagedLeaderMisleadsNoReaderBackupOrLearnerAndIsReplaced`, `Backup.NeverReplacesOneOfALaterVersion`.
