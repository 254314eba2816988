# `recover` hung if members were still starting

**Found by** an independent, model-run check of the store.

**How it showed.** Called at once after a change of members, it hung for a minute in about one round of seven. `restore` said that a starting member
held data.

**Cause.** A starting guard has not read its disk, so the order did not excuse the dropped member.

**Fix.** Both commands wait until no member is starting.

**Tests.** `Recover.WaitsForMembersThatHaveYetToReadTheirDisks`.
