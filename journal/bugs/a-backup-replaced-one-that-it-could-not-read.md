# A backup replaced one that it could not read

**Found by** an independent, model-run check of the history of changes, in 3 runs of 3.

**How it showed.** An empty store's backup replaced the only good one, which another user owned.

**Cause.** An error of reading counted as an empty file. A readable one was judged only by its number.

**Fix.** The file must be empty, or a backup whose last change the store's lineage accounts for.

**Cost.** A file that is no backup must be moved away first.

**Test.** `Backup.NeverReplaces*`.
