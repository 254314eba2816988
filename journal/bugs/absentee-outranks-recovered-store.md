# A returning member destroyed what was acknowledged after `recover`

**Found by** an independent, model-run check of the store.

**How it showed.** At the first restart of all with the absent member back, the store fell to that member's old version, and the newer copies were
deleted.

**Cause.** The recovered generation was numbered from the members that took part, so the absent one's could be higher.

**Fix.** Recovery takes its generation from the clock in milliseconds, or from `--above`. The absentee's copy is kept if it has what the store lacks.

**Tests.** `Recover.WhatIsAcknowledgedAfterwardsOutranksTheAbsentMembersLaterGeneration`.
