# Requests on which the ranker erred benched half of the sound hosts

**Found by** an independent, model-run check of the rankers' interfaces.

**How it showed.** With one such request in twenty, about 300 of 2,470 sound requests were refused while the cell had room.

**Cause.** Each host that failed on a request was ejected, for longer each time, though the request failed everywhere.

**Fix.** A host is ejected only once another has served the same request, and from then on at each failure until it answers. Without that second rule
a broken host got twice the requests. Retries go last to hosts that have just failed, or many broken hosts, which look idle, would hide the sound
ones.

**Tests.** `HostRule.AHostIsEjectedForAFailureOnlyOnce*`, `Poison.RequestsThatFailEverywhere*`, `Poison.ManyHostsThatFailAtOnce*`.
