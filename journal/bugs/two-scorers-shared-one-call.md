# Two scorers shared one call

**Found by** an independent, model-run check of rankers.

**How it showed.** A policy change that renumbered the scorers put two of them in one shared call. About 18 of 1,200 answers were ranked by the wrong
model, and still stated their depth.

**Cause.** Requests were grouped by a scorer's place in their own policy, and those admitted before and after the change numbered it differently. The
pace, the withdrawal of failing scorers and a lane's timing of items had the same fault.

**Fix.** A host gives each scorer's name a key that holds for its life, and all that outlasts a request goes by the key. So what it has measured also
survives a change of depths.

**Tests.** `RankerFaults.ASharedCallHasOneScorerThoughAPolicyRenumbersThem`, `RankerFaults.AFailingScorerStaysWithdrawnByNameThroughAChangeOfOrder`.
