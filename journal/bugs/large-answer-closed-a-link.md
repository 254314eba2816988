# A large answer closed its host's link

**Found by** an independent, model-run review of the design.

**How it showed.** An answer of 18 MB closed the link to the matcher, and the host's other requests lost their depth.

**Cause.** Only the receiver checked a frame's size. Several answers within the limit could also pass what a link may hold unsent.

**Fix.** A depth whose answer is too large gives way to the one before, and a baseline that is too large is an error that states the limit. A link
that is nearly full sends a refusal in place of a further large answer.

**Tests.** `RankerFaults.AnAnswerTooLargeForALinkGivesTheDepthBeforeOrAnError`, `LinkTest.ABurstOfLargeAnswersFailsOnlySomeOfThem`.
