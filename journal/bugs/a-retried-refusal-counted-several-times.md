# A retried refusal counted several times

**Found by** a model-run reading of status, and confirmed in the simulator. All figures are simulated.

**How it showed.** With hosts too slow for the deadline, gateways counted 8,159 refusals where callers got 2,045. In plain overload they counted 9,886 for 8,654.

**Cause.** The library tries another gateway after a refusal that may pass, or once one says that it is struggling. Each gateway counted its own refusal.

**Fix.** Such a try is marked `refused_before`, and its refusal is not counted. Those runs now count 2,045 and 8,654. `duplicate` would not do: the first gateway may have died, and counted nothing.

**Cost.** A new field in requests. Gateways and libraries of 0.2.0 count as before.

**Still open.** A gateway cannot know what becomes of a request, so one that the next gateway answers is still a refusal too. A cut-off region in overload counted 10,736 for 6,356.
Leaving out what a gateway hands back made that exact, and was undone: a caller that then finds no other gateway in reach is refused uncounted (13,834 for 14,193 beside a dead region),
and a missed alert is worse than a high figure. Nor does any gateway see what the library refuses itself, as when none serves.

The library has since begun to report its own refusals, so it could count a request that was handed back and then refused. But a library of 0.4.0 would not, and nothing in a request
tells the two apart. That fix therefore needs a new field in `RankRequest`, and has not been tried.

**Tests.** `ARefusedRequest.*`. `KnownBugOfCounts.*` is expected to fail.
