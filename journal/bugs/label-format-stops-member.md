# A flipped bit in a label's format made the guard exit for good

**Found by** an independent, model-run check of the store.

**How it showed.** The member exited at every start, even beside a quorum.

**Cause.** The checksum does not cover the format, and an unknown one was fatal.

**Fix.** A label that cannot be read, for whatever reason, marks its copy as damaged. That copy is kept, so one of a later release is not lost either.

**Tests.** `Damaged.*`.
