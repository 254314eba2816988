# A flipped bit in a model became every member's

**Found by** an independent, model-run check of the store.

**How it showed.** After a restart of all, a weight of the frozen model was four times as large on all members.

**Cause.** Models had no checksum, and the founder did not look at them.

**Fix.** A model is stored with a seal like a version's, in fields that earlier releases skip. For those without one, a founder is outvoted by members
whose copies agree.

**Tests.** `Database.EverythingOutlivesRestartsOfAllWithOneDiskDamagedEachTime`, `Witnesses.*`.
