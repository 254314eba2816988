# One caller's costs locked out the others

**Found by** two independent, model-run checks.

**How it showed.** A caller that stated a sixth or a thousandth of the true cost had every other caller refused on idle hosts, even after it had gone.

**Cause.** A host has one pace, which it learned from each request's own estimate. It came to multiply every cost by that caller's error.

**Fix.** For each caller and surface a gateway keeps only the proportions of the stated costs, and takes their level from what hosts measure. A clamp
was not enough, as a sixth is within any fair one. Scaling every source to the policy's figure would discard an honest statement that a surface is
dear. Two programs that share a name and a surface but not a unit are one source, and only trials and the bounds protect the others then.
A host does not learn its pace from a caller's call that takes under half its forecast. Without that, a few overstated calls just after a change
of unit made it take all of a call's time for its fixed part, which then hid the error from the gateway.

**Tests.** `AnyLanes.CallersCostsOnAnyScaleCostNobodyAnswersOrDepth`, `Statements.*`.
