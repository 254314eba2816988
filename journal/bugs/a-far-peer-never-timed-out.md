# A far peer did not time out while its requests were hedged

**Found by** tracing the seeds on which `SecondFault.OnRequests*` fails.

**How it showed.** A gateway 75 ms away was paused, and its caller went on using it for 160 ms. Those requests got their second way with 10 ms to spare, so any stall lost them.

**Cause.** A far request is hedged before it times out, and the hedge took over its timer. So only a probe could eject the peer, a round trip later.
A matcher also tried no second host in a request's last 5 ms, though a baseline takes 3.

**Fix of the second part.** A matcher tries any host that has time for the baseline.

**Fix of the first.** A hedged request that is unread counts as a probe from the time that it was sent. So a peer that says nothing times out when it would have without the hedge.
That holds where the round trip is over a patience. For nearer peers too, `Sluggish.APeerThatHasReallyFailed*` refused 7 where 5 may be.

**Tried.** Ejecting also a peer that speaks but has not read the request. `SlowLinks.*` then failed in 3 of 24 runs instead of 1, and in an earlier try on 5 of 20 seeds instead of 2.
With the fix, measured before it was kept to far peers, it was 1 of 24. `SecondFault.OnRequests*` fails on 1 of 12 seeds either way.

**What no design serves.** On 1 seed of 24, `ShortDeadline.RoomFarAwayIsUsed` refuses a request whose host died 4 ms after it was sent. The way left then takes all the rest. Only sending every request twice would save it.

**Tests.** `Rule.AFarPeerStillTimesOut*`, `HostRule.ABouncedRequestGoesOn*`.
