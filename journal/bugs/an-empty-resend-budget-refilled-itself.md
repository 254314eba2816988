# An empty budget for resends refilled itself

All figures are simulated.

- **Found by** two older tests, once [calm refilled the budget](stalls-used-up-the-resends-of-the-next-fault.md).
- **How it showed.** Among peers that kept failing, a node resent over half of its requests. Two regions that were nine tenths full refused 357 requests on five seeds under a policy of 1,000 ms,
  and 331 under one of 140. With no refill they refused 22 and 21.
- **Cause.** A period counted as calm if nothing was resent, which is also so when the budget denies every resend.
- **Fix.** A resend that is denied ends the calm too (43 and 135). What calm gives back is not for copies of requests that only wait in a queue: 40 and 103 became 11 and 61,
  both with [the fix of callers' copies](callers-copied-requests-into-the-same-queue.md). We did not trace why 61 is still above 21.
- **Tried.** Nothing changed when calm needed a period without a timeout, or an uncrowded matcher, or when guesses got none of the refill.
- **Tests.** `Rule.WhateverPeersDo*`, `RetryBudget.*`, `ShortCallers.AreRefusedNoMoreOften*`.
