# `policy history` of a large policy never ended, and stalled changes

**Found by** an independent, model-run check of the store.

**How it showed.** With versions of 450 KiB it failed after 10 s, and a change beside it took up to 19 s.

**Cause.** Whole versions were fetched in one read, which was repeated every 120 ms, and all were unpacked on the store's thread.

**Fix.** Keys are listed first, and entries read 4 MB at a time. A listing unpacks no cells, and remembers the changes, so a retry goes on from where
the last try ended.

**Tests.** `EtcdStore.ListsTheChangesOfALargeHistoryInPages`.
