# A rolling restart spread the leader's damage to every member

**Found by** an independent, model-run check of the store.

**How it showed.** One bit flipped in the leader's database. After a rolling restart no member could read that version, and a restart of all never
ended.

**Cause.** A learner took the leader's snapshot unchecked and deleted its own copy. Nothing checked a running member, and a reader took the first
reply.

**Fix.** A learner checks the snapshot before it asks for a vote, and has another member lead if it is damaged. Running members are checked in about
1% of a processor, and restart once they can be spared. A damaged reply counts as a failure, so the next member is asked.

**Tests.** `Database.ADamagedLeaderMisleadsNoReaderBackupOrLearnerAndIsReplaced`, `Rules.ADamagedMemberRestartsOnlyInTurnAndWhenItCanBeSpared`.
