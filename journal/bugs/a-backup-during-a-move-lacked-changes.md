# A backup during a move to another store lacked changes

- **Found by** an independent, model-run check of [the mark for backups](a-backup-without-coordinators-hid-lost-changes.md).
- **How it showed.** Three coordinators moved to another store, one at a time. A job with only the store's key saved version 0 of the new store after the first had moved,
  and the old store without an acknowledged cap after the second had. Both exited with 0.
- **Cause.** A coordinator drops a read of a store that its colleagues do not share, before it compares versions. So it left no mark.
- **Fix.** It now marks such a store too, if that is empty or its own fleet's, and is below the version that it knew when the read began.
- **Cost.** One entry in that store's log for each such read. The old store's backups need `--accept-loss` from then on, unless the fleet moves back and refills it.
- **What is left.** The old store has no mark if its last coordinator leaves before reading it again. That is a case of [what nobody has noticed](../limits-of-the-control-plane.md#a-backup-cannot-know-what-nobody-has-noticed).
- **Tests.** `TwoStores.AMoveMarksTheOneThatLacksVersions`, `TwoStores.AStrayCoordinatorDoesNotMarkAnotherFleetsStore`

To mark every store that is not shared lost on paper. With one coordinator down and one given a wrong `--store`, the sound store would be marked, and an idle fleet would have no backups until its next version.
