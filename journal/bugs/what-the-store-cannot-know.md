# Losses and unknown outcomes that no store can avoid

Found by a model-run reading of the manual, which admits each. None was seen to lose a change while a disk that held it was intact and could be reached.

| case | why nothing more can be done |
| --- | --- |
| Every disk that held a change is destroyed, and every coordinator restarts. | No copy is left but a backup. Routers may have one, but their word must not reach the store. |
| `recover --accept-loss`, or a restore | The operator orders the store to go on without the disks that may hold it. Unordered, it waits. |
| A log whose last writes are simply missing | It is, byte for byte, the log of a member that crashed earlier. Another holder's log makes up for it, which is why the guards wait for every member. |
| A majority restarts, and one member stays away. | With old disks allowed, the absent one may be the last holder, and the rest look just as they would if it were not. Going on would risk a loss. |
| A command gets no reply. | A lost request and a lost reply look alike. Its retries carry one id, and the version that it read first, so they cannot make it twice. Only code inside the project can skip that read. |
| etcd answers a periodic probe with an old value. | It does no harm. A coordinator adopts only higher versions, no node's read is answered by a probe, and a refill is a swap on the version that was read, which fails if that is old. At worst one status says that the store is behind. |

The history keeps 256 operators' versions by design. The policy in force holds the effect of all.

`GuardWithDisk.WaitsForTheLastHolderOfAWrite` and `EtcdStore.ShowsWhenEveryDiskHasLostAVersion` show the waiting and the loss.
