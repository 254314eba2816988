# One caller's failing requests took a scorer from everyone

**Found by** an independent, model-run check of clients' records.

**How it showed.** Beside requests on which a later stage erred, 157 of 179 sound and more valuable ones lacked the deepest depth on an idle host. Their
explanations said `DEEPEST`.

**Cause.** One failed batch withdrew the scorer from the whole host, for up to a second. The job was not told that it had lost depths.

**Fix.** One failure now only steers the matchers to other hosts. The host takes the scorer from a kind of request (surface, tenant and order of value) on
which it has only failed, for a second and four requests. Their explanations say `FAILURE`.

**Cost.** For the first second after a scorer breaks on every host, requests get the depth that they had completed, not the best one without that scorer.

**Tests.** `OrderOfCuts.RequestsThatFailTakeTheScorerOnlyFromTheirOwnKind`, `OrderOfCuts.SoundRequestsAmongFailingOnesOfTheirKindKeepTheScorer`.
