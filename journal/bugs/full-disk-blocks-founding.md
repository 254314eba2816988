# One full disk kept the whole store down

**Found by** an independent, model-run check of the store.

**How it showed.** After a restart of all, two healthy members waited for the one that had no room to found.

**Cause.** Among equal logs the lowest address founds, and it did not give way.

**Fix.** A member without room says so, and yields to any whose log has its last write.

**Tests.** `FullDisk.TheMemberLetsAnotherFound`.
