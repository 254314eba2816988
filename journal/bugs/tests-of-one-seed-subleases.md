# Three tests of subleases held only on their seeds

These replacements are at commit a51e49ce, and were [taken out again](../withheld-majorities.md). Most faults behind the misses were [mended later](../split-shards.md).

- **Found by** changes of timing elsewhere, after which three tests in `sublease_test.cc` failed.
- **Wrong guess.** `AMatcherThatDiesOrStopsCostsNoBaseline` seemed a regression, since it failed on 12 of 12 seeds and on none with 0.5.0. It sets its own seeds, so that was one result twelve times.
- **Cause.** Each test asserted of a few seeds what 0.5.0 misses about as often on others. All figures are simulated.

| test | a run misses if | 0.5.0 | now | may miss |
| --- | --- | --- | --- | --- |
| `AMatcherThatDiesOrStops*` | it refuses anything | 7 of 1,000 | 11 | 3 of 60 |
| | it spends 0.95 of the cap or less | 3 of 1,000 | 3 | 2 of 60 |
| `HostsThatGoBack*` | its leanest second spends 0.85 of the cap or less | 33 of 200 | 39 | 15 of 40 |
| | it refuses before the fault | 1 of 200 | 0 | 3 requests in 40 |
| `HostsDoNotLeave*`, a pause | it refuses from 1.5 s after the fault | 31 of 450 | 15 | 8 of 36 |
| `HostsDoNotLeave*`, a restart | the same | 87 of 450 | 80 | 15 of 36 |

**Fix.** The scenarios, timings and thresholds stay. The last column is the least count that 0.5.0's rate exceeds less than once in 1,000 tries. Besides:

- In every run, no answer in the span that is judged is late or lost, and the leases fit the cap.
- `AMatcherThatDiesOrStops*`: every run keeps its peak to 1.05 of the cap, and refuses at most 3 requests, which is 0.5.0's worst.
- `HostsThatGoBack*`: no run refuses anything from just before the first fault on. The leanest second's mean is above 0.85 of the cap. It is 0.868 with 0.5.0 and 0.867 now, and a run's standard deviation is 0.021.
- `HostsDoNotLeave*`: every run answers most requests. [The bug that it guards against](hosts-left-a-matcher-that-no-planner-could-replace.md) refused to the end.

**Still open.** Most runs of `HostsDoNotLeave*` that miss refuse a few requests. But 24 of 900 refused over 50 with 0.5.0, and 11 do now. The worst refused 341 then and 512 now.
In the two that were traced, the hosts were lent 1.24 and 1.04 lanes from the takeover to the end, and their baselines take 1.5. Why they got so little is not known.
