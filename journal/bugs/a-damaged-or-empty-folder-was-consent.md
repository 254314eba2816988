# A damaged or empty folder was taken for consent to a loss

**Found by** an independent, model-run check of suspected losses on real processes, in 4 runs of 4. The empty folder was known.

**How it showed.** After a power cut the store and one folder were old, and the last holder of a pin had one flipped bit in its file. It wrote over the file, hosts fell from 15 to 3, and status said that all was well.
With a damaged `.fleet` file, or another authority, it passed for empty for half a second, which was enough to lower versions.

**Cause.** A file that could not be loaded was null, as a missing one is. And a coordinator with an empty folder counted as a member that had shown all it held.

**Fix.** [Such a folder shows nothing](../unknown-folders.md), and beats say so. The coordinator reads it again each second, so a mended or late volume ends the wait. A damaged `.fleet` file is passed over if one version lies beside it.
A damaged file is kept aside, and starts no new fleet.

**Cost.** If the store and most coordinators restart while one folder is lost, changes, plans and starting hosts wait for one command, which status shows.

**Test.** `OldFolderAndOldStore.WaitBeside*`, `SavedVersion.*` and `test_a_damaged_folder_is_no_consent*`.
