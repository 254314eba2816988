# Folders that show nothing, and stores that are left

## The problem

[A restarted coordinator](old-folders.md) got its vote once it had heard every member. Checks on real processes lost an acknowledged change through three kinds of hearing that showed nothing:
a beat without its version, a damaged file, and an empty folder. A former store vouched in the same empty way.

## Unknown folders

Take a power cut after which one of three folders is empty. Either nothing else is wrong, or the store and a second folder are old and the empty one held the last change. The coordinators see the same in both, so both must wait.

| option | why it won or lost |
| --- | --- |
| An empty folder is the operator's consent. | The old rule. A volume that fails to mount gave that consent too. |
| A coordinator with a damaged folder refuses to start. | Lost. One bad file beside a sound majority would need an operator, and an empty folder would still pass. |
| Every restart needs a majority that has not restarted. | Lost. Each power cut would need an operator. |
| A complete store vouches for an empty folder alone, as for an old one. | Lost. It is as sound in the model, but a store that goes back with its memory would then lose a change beside empty folders too. |
| **An unknown folder counts only beside a complete store, or beside enough members that have caught up to meet every majority.** | Won. |

Folders are empty by rights at version 1, and all may be beside a version of an earlier release, since some kept none. A member that is only joining has cast no vote, so growth is as it was.

The operator's word had to reach each coordinator without the store's mark, which plain etcd never has. A coordinator now votes once it takes a restore that its own first read lacked, since that was ordered after its folder was lost.

**Wrong guess.** We wanted no `--accept-loss` on the coordinator, since a flag can stay in a unit file. But whoever replaces a disk on purpose needs to say so in advance, as a server's replacement and the lab's `disk = "empty"` do.
Status advises only the restore, which names one version, once. The lab passes the flag, so its scenarios run as before, and `OldFolders` leaves it out. Without it, 6 earlier tests in a partial run waited for an operator.

## Moves

| option | why it won or lost |
| --- | --- |
| Whoever stays on the old store clears its mark on hearing of another. | Lost. It misses a move of all at once, and a store's identity also differs for a moment at each new generation. |
| Each folder records its last store. | Lost. A move onto new machines has no such folder. |
| The first to move leaves the tombstone. | Lost. One mistyped `--store` would cost the fleet its witness. |
| The old store is emptied, or refuses all use. | Lost. A drill with copies of the folders would stop the live fleet. |
| A refused connection shows that the old store has stopped. | Lost. A firewall refuses too. |
| **Versions name their store, and the refill of another first leaves a tombstone that only ends its vouching.** | Won. Coordinators that run on it go on, and mark it complete again. |

## What cannot be done

In each of these, all that runs is byte for byte as it was at a time when the fleet had to go on. So any rule that waits here also waits then.

| case | the time that it looks like | test |
| --- | --- | --- |
| The store's members go back with their memory, beside an old folder, and the other holders are away. | A coordinator's restart beside a lost one, before the change. | `KnownBugOfSnapshots.AStoreThatGoesBack*` |
| The store and every folder that had a change go back, while no node runs. | A power cut before the change. | `KnownBugOfSnapshots.AChangeThatNoDisk*` |
| A backup is restored under new coordinators while the old ones run on, and a rebooted host hears only those. | A reboot before the restore. | `KnownBugOfNewNames.*` |

The first could be closed by never letting the store vouch. One dead coordinator and one restart would then stop all changes and plans, and a capped fleet within 15 minutes. No rule closes the second, since nothing has the change.
The third would need the restore to stop the old coordinators. It may not reach them, and a drill with a backup must not stop the live fleet.

## A gain that we did not plan

A restarted coordinator now opens its folder beside a restore that nobody has taken up yet. So the folder's census outlasts the restore, and hosts that the backup lacks are made up for.
That showed when `KnownBugOfTheCensus.HostsAreMissedIfABackup*` stopped failing. Its script is now a plain test, and the expected failure also empties the folders. Its two neighbours run both ways.
