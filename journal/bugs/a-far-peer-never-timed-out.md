# A far peer did not time out while its requests were hedged

**Found by** tracing the seeds on which `SecondFault.OnRequests*` fails. **Open.**

**How it showed.** A gateway 75 ms away was paused, and its caller went on using it for 160 ms. Those requests got their second way with 10 ms to spare, so any stall lost them.

**Cause.** A far request is hedged before it times out, and the hedge took over its timer. So only a probe could eject the peer, a round trip later.
A matcher also tried no second host in a request's last 5 ms, though a baseline takes 3.

**Fix of the second part.** A matcher tries any host that has time for the baseline.

**Tried for the first.** The peer kept the hedged request's timeout. `SecondFault.OnRequests*` then failed on 3 of 60 seeds instead of 5, but `SlowLinks.*` on 5 of 20
instead of 2. That was not traced, and the change was undone.

**What no design serves.** On 1 seed of 24, `ShortDeadline.RoomFarAwayIsUsed` refuses a request whose host died 4 ms after it was sent. The way left then takes all the rest. Only sending every request twice would save it.

**Tests.** `KnownBugOfHedges.*`, `HostRule.ABouncedRequestGoesOn*`.
