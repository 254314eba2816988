# A holder counted as heard after a second, without its version

**Found by** an independent, model-run check of suspected losses on real processes, in 4 runs of 4.

**How it showed.** The last coordinator with a pin returned on a link that its version did not cross, and was restarted once. Hosts fell from version 16 to 4, and status showed no loss.

**Cause.** A colleague with a higher version counted as heard 1 s after its first beat, on the guess that its version had come by then. One with a lower number counted at once, whatever its history.

**Fix.** A colleague is heard only once the coordinator's own version has its last change and its number. The timer is gone. Beside two histories nobody gets a vote until the operator has chosen.
The new test showed one more gap: coordinators that had run on counted that holder's vote, and stored versions beside its change. Unless the store is complete, such a vote no longer counts.

**Cost.** None in ordinary restarts.

**Test.** `OldFolderAndOldStore.WaitForHoldersWhoseVersionsDoNotArrive`.
