# The way out of a wait did not work beside plain etcd, or with empty folders

**Found by** the model that mended unknown folders, by reading.

**How it showed.** The manual advised `tariff policy restore` when a coordinator stays away. Status did not name it, and beside an etcd without guards the wait went on after it.

**Cause.** The restore gave votes only by marking the store complete, and such a store never is. An empty folder took no vote from a complete store at all.

**Fix.** A coordinator votes once it takes a restore or recovery that was stored after its own first read. Status names the command.

**Cost.** None.

**Test.** `OldFolderAndOldStore.WaitBesideEmptyFolders*` and `Recovery.WaitsAfterARestart*`.
