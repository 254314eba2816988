# Coordinators' folders did not keep their promise

**Found by** an independent, model-run check of operators' tools, on real processes. We found the last by reading. No release had folders.

In each case every node restarted, and the store came back empty or old.

| how it showed | cause | fix |
| --- | --- | --- |
| After a revocation, a new fleet started and a cap was lost. | The folder found its fleet by a checksum of all of `ca.crt`. | It has an entry for each authority in that file, and ignores the rest. |
| A coordinator with a new disk started a new fleet. | Its colleagues said that they had no version until they had read the store. | Their beats state what their folders hold. |
| A cap that was acknowledged on full disks was lost. | The result of a save was ignored. | An acknowledgement waits until half of the coordinators have saved the version. |
| A fleet spent 2.65 lanes under a cap of 2. | The refill of an empty store believed the folder's floors, which a cut-off region had outgrown. | It doubts them, as it did beside an old disk. |
| A host stated a lower number for the same policy. | Folders kept changes, and not plans. | [Every version is saved](../marks-and-lineage.md#a-folder-for-each-coordinator) before its release. |

**Cost.** A flush for each plan, though no longer on the coordinator's thread. Commands exit with 5 while over half of the folders take no writes. Versions are then released unsaved, so a host's number could still fall.

**Tests.** `CoordinatorsWithDisks.*` and `LastVersion.*`.
