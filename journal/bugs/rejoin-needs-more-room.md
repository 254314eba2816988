# A member short of room said only that it was catching up

**Found by** an independent, model-run check of the store.

**How it showed.** With 165 MB free and a database of 56 MB, it tried for ever.

**Cause.** The room that was asked for left out the database.

**Fix.** It is counted once for a rejoin and twice for a founding, and the note names the sum.

**Tests.** `FullDisk.TheRoomThatAMemberAsksForIncludesTheDatabase`.
