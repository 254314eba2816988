# A backup hid lost changes, or erased their last copy

- **Found by** an independent, model-run check of operators' commands.
- **How it showed.** A backup of a store on an old disk exited with 0, and its restore then dropped an acknowledged cap. And after a restore of Monday's file, the next backup overwrote Tuesday's.
- **Cause.** The command asked only the store, which cannot know that it has gone back. And a lineage lists what a restore gave up just as it lists what it kept.
- **Fix.** The command asks the coordinators first. After a restore, it replaces a file only if the store's history still has that file's last change.
- **Cost.** A backup takes 2 s longer while no coordinator answers. After a restore of another file, a scheduled backup fails until its file is moved.
- **What is left.** A job that has only the store's key or addresses cannot ask, so coordinators now [leave a mark](a-backup-without-coordinators-hid-lost-changes.md).
  Refusing every empty store lost, since the manual has users take a backup right after they install it.
- **Test.** `test_a_backup_spares_a_file*`, `test_no_backup_is_taken_of_a_store_that_is_behind`
