# After a failure, the answer was at a depth that the estimate left out

**Found by** an independent, model-run check of clients and rankers.

**How it showed.** When the second scorer failed, 10 of 10 answers were at a depth that the caller had not listed.

**Cause.** Such a depth has its parent's gain, and a host took the deepest of equals.

**Fix.** A host takes those depths out of the request's allowed ones.

**Tests.** `Steering.AFailureLeavesTheAnswerAtADepthThatTheEstimateLists`.
