# Reports that follow what callers get

**The problem.** With all 12 hosts of a real fleet killed under 450 requests a second, 0.3.0's callers got 2,809 refusals and its gateways counted 7.
Status said `0 refusals/s, p50 0 ms and p99 0 ms`, and the page was green. The library sends nothing to a gateway that does not serve, so no node saw those requests.
What it holds back in overload was missed for the same reason.

## Who counts a refusal

| option | why, or why not |
| --- | --- |
| The library sends its requests anyway, to be refused | It would no longer wait for a gateway to return, and shedding exists to keep that work off gateways. |
| Only the library counts its requests' refusals | It would also stop counting a request that one gateway hands back and the next answers. But a caller that exits or loses its links takes all its counts along, and an older gateway would show none. |
| **The library counts what no gateway has, and adds that to a ping** | Chosen. It adds no message, and nothing while all is well. |

Only the last was built. In the same outage callers got 2,856 refusals, and the gateways counted 2,856 (one run each).

- A gateway that says `struggling` may never refuse, since the caller gives up first. So the library takes a request as counted only when a copy without `refused_before` has been refused.
- A gateway's refusal can cross the library's own. The library holds such a request's count until the next ping, and drops it if the refusal comes.
- Counts that waited for any gateway to be heard would show as a burst after the outage. They raise the counter and not the rates.
- Telling the gateway with the least round trip put 42, 409 and 118 a second in three regions of 150 each, since on one machine all are as near. The library now breaks such ties
  as it does for requests, by the order of its list.
- Pings go twice a second and reports once, so one report's rate can be off by a ping's worth. The counter is not.
- A caller can state any count. It could already cause any number of refusals. The counts reach the figures and the warning before a cut, and no price or plan.

## One verdict

The coordinator judges the fleet once, and the command, the page and the metrics repeat that. A gateway's report already named the regions in which it reaches no
serving matcher, so `down` needs no traffic. An idle fleet is not green, because rankers that fail show only under requests. Latency is of answers alone:
plain calls are refused at once, which would have given a dead fleet its best p99.
