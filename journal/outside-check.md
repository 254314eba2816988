# The check from outside

The lab's checker reads Tariff's own ledgers, and was written with the code. Do the promises hold for someone who has only the manual?
A model that wrote none of Tariff built its own callers, rankers, fault driver and checker to find out. They are not in the repository.

## The trial

The fleet was started as [the deployment page](../docs/deployment.md) says: three regions 20 to 40 ms apart (emulated), three store members, six
coordinators, six gateways, three or six cells, and 24 hosts with 36 lanes. It ran in twelve network namespaces, or on twelve machines of two cores.

- **Hosts** were of four kinds: threads that burn processor time, threads that block and share calls, and gRPC rankers with unary and with
  shared calls. The last three sleep for their work. Each ranker recorded its own calls, and spend came from those records alone.
- **Callers** sent 500 to 900 requests a second, with eightfold surges in some runs: 40% by the C++ library, 40% by stock gRPC through the proxy, and
  20% by stock gRPC straight to a gateway. One in eight had 120 ms, and the rest 180. Every ranking was recomputed from its request and stated depth.
- **Three operators** changed budgets, floors, drains and pins at once, and read the history.
- **Faults:** processes, machines and regions were killed or paused; machines and regions were cut off in one or both directions. There were drains by SIGTERM,
  5% packet loss, rankers four times slower, old and empty store disks, restarts while the whole store was down, and shortages of processor time.

The checker named each of six violations that were planted in a clean record. A separate script made 77 checks of the manual's single statements,
such as limits, ranker failures, exit codes, restore and refill. All pass on 48be9ae.

| promise | judged by | result in the runs below |
| --- | --- | --- |
| one right response, with its depth and host | recomputing it | none wrong, lost or doubled |
| in time | the caller's clock, and each thread's waits for a core | [below](#late-responses) |
| one fault refuses at most 0.01% | runs of faults one at a time | 2 of 747,797, on machines with processor time to spare |
| depth goes first, by worth | mean depth by fifth of worth; optional work beside refusals | rose with worth in every run; at most 5 refusals a run at the hard limit where the region's work was over 30% optional |
| changes are kept, made once and linearizable | commands against reads and the final history | none lost, doubled or stale |
| versions only rise; pins, floors and drains bind | answers that did not overlap in time | no violation |
| in force within 1 s | older versions in answers, outside partitions | at most 0.01 s after the command returned |
| 1.05 in any second, 1.01 over ten | the rankers' records, every 2 ms | host 1.045, region 1.022, fleet 1.012; no ten seconds over 1.01 |
| learning | no estimates, noisy outcomes | models were stored, and depth followed the feature that mattered |

## The last rounds

The two fixes between 4a5947c and 48be9ae were checked on twelve machines and on the busy one, but not on the quiet one.

| where | runs | requests | faults | `NO_TIME` | `OVERLOADED` | `OVER_HARD_LIMIT` | `NO_HOST` | `UNREACHABLE` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| twelve machines, 48be9ae, 0.6-1.5% stolen | one fault at a time | 98,628 | 21 | 1 | 0 | 0 | 0 | 0 |
| | overlapping | 81,190 | 43 | 3 | 0 | 0 | 0 | 0 |
| | overlapping, with surges | 168,342 | 35 | 595 | 128 | 655 | 0 | 0 |
| | short of processor time | 44,873 | 2 | 2,073 | 1,340 | 3 | 0 | 0 |
| one quiet machine, 4a5947c, 0.1-3% stolen | 9, one fault at a time | 649,169 | 131 | 1 | 0 | 0 | 0 | 0 |
| | 9, overlapping | 646,693 | 350 | 71 | 9 | 358 | 594 | 131 |
| | 3, overlapping, with surges | 593,510 | 109 | 1,113 | 242 | 599 | 0 | 1,702 |
| | 3, short of processor time | 215,988 | 9 | 3,277 | 6,348 | 7 | 0 | 12 |
| one machine busy with other work, d8e51cc to 48be9ae, up to 1.1% stolen | 7, mixed | 765,282 | 606 | 4,665 | 2,375 | 128 | 733 | 82 |

Direct calls are left out while their own gateway is down or cut off. The largest burst of `UNREACHABLE` came when a region was killed while its callers
were cut off from the others. The bursts of `NO_HOST` that were examined came when a region was cut off while it was drained, or while its restarted nodes could not catch up.

### Late responses

| cause | twelve machines | quiet machine | busy machine |
| --- | --- | --- | --- |
| the caller waited for a core for at least that long | 8 | 13 | 153 |
| the proxy did | 1 | 0 | 95 |
| library or proxy, any other cause | 0 | 0 | 0 |
| a direct call's gateway waited for a core | 255 | 595 | 738 |
| a direct call, cause not shown | 24 | 143 | 11 |

Of those last 178, 34 came in shortages of processor time, where samples of a thread's waits can miss one. Another 129 were on one stream, up to 3.2 s late,
after two partitions of its gateway 1.8 s apart. That fits TCP's backoff, but no packets were recorded. The other 15 are unexplained, and those that were looked at were at most 33 ms late.

## What it found

| finding | outcome |
| --- | --- |
| **Late, by up to 750 ms, through the proxy.** A restarted gateway with no version yet stated a deadline of 1 s, and callers believed any gateway. That also stretched the library's patience. | Mended: such a pulse says `without_policy`. |
| An answer that the library fell back on had no receipt, and still had `measured`. That was 0.1% of answers. | Mended. |
| A gateway that had stalled ended unary calls with `DEADLINE_EXCEEDED` early, such as 48 ms into 120. | Mended: they are refused. |
| A direct call is late when its gateway waits over 10 ms for a core. | Stated in the guarantees. |
| The limit on `value` was not documented. | Stated in the proto. |
| A proxy that has never heard the policy gives 1 s to a request that states no time: 59 answers took up to 546 ms as a fleet started. | Open. It cannot know better, so state a time. |
| In a lasting shortage, refusals go on throughout, not for half a second. Most are requests that time out, whatever their value: a median of 0.87 to 0.98, against 1.0 for all. Requests that the library kept back had 0.46. | Open. |

The check's own first drafts gave two false alarms. A floor does not apply to a pinned depth. And an answer states the version that its host
had at the end, so work that was done before a pin arrived can carry the pin's version.

## After the last changes to the loop

The same programs ran again on twelve machines, with 0.3 to 1.9% stolen: 437,294 requests and 100 faults at 06dfa06, and 214,119 and 36 at 9c21ce3. Nothing was wrong, lost, doubled, reverted or overspent,
and nothing through the library or the proxy was late. Single and overlapping faults without surges, run only at the first, refused none. Direct calls were late 519 times while their gateway waited for a core,
7 times by the caller's stall, and 30 times, by up to 2.5 ms, for no cause that was shown.

## Not covered

Clock drift, power cuts, full disks, tenants' shares, relays, certificates' renewal, the judge and the holdout, and fleets of more than 24 hosts.
Hosts' allowances cannot be seen from outside, so each host was held to the host budget. Nor can the order of cuts within one host. No run stranded a
binding budget for long, or slowed a ranker tenfold, which is where [the known overspends](../docs/guarantees.md#4-budgets-hold) are.
