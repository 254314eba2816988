# An answer stated a version that it was not ranked under

**Found by** an earlier model-run check from outside.

**How it showed.** Answers that were deeper than a pin carried the pin's version.

**Cause.** A host stamped an answer with the version that it had when it finished. It also left pins to the matcher, which can be a version behind it.

**Fix.** An answer states the version under which its request was admitted, and the host applies that version's pin itself. A price floor that is
lowered still binds until the requests admitted under it are due. Answers that overlap in time can now leave one host out of the order of their
versions; a request sent after an answer never gets an older one.

**Tests.** `StatedVersion.NoAnswerUnderAPinIsDeeperThanIt`.
