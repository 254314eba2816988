# Cheap requests all went to one host

**Found by** asking why a matcher refused at 145,000 requests a second while no process was three quarters busy.

**How it showed.** In a trace, up to 930 requests in a row went to one of five hosts, and two hosts got none for 75 ms. The host fell behind and was ejected, and the flood moved on. The median latency was 18 to 49 ms.

**Cause.** A matcher knew only a host's lanes. Work that takes under a microsecond of those left every host equally free, and the first won. Packing of baselines had the same blind spot.

**Fix.** A host with over 32 requests unread is not free until it has had 15 µs for each further one, and gets no packed baselines. In one run each at 145,000 a second, p50 and p99 fell from 18 and 82 ms to 4 and 23.
At 188,000 the old build refused 4,214 requests, and the new one none.

**Test.** `MatchersPools.SpreadAFloodOfRequestsThatTakeNextToNoLaneTime`.
