# What the lab emulates, and what the checker tolerates

The details behind `docs/lab.md` and `src/lab/check/README.md`, as they were at aee707e.

## A real run

A run lives in user, network and mount namespaces of its own, so it needs no root, and runs do not disturb each
other's network. It needs Linux 6.1 or later with unprivileged user namespaces.

| what | how |
| --- | --- |
| addresses | Each node has its own, in 10.REGION.0.0/16. Each store member also has its own namespace. |
| round trips | Netfilter queues each packet between regions, and one of the lab's workers, a process for each core, releases it after half the round trip. The run ends by saying how punctual that was. |
| cuts and loss | nftables drops the packets. |
| kills and pauses | SIGKILL and SIGSTOP. |
| skewed clocks | A time namespace for each process. |
| slow hosts, biased estimates | A file that Fennel's stand-ins read again on SIGHUP. Tariff's roles never see it. |

A run needs idle processors. A machine that stalls processes for tens of milliseconds makes answers late, and the
checker says so. To reach a node of a running fleet, enter its namespaces: `nsenter -U -n --preserve-credentials -t PID`.

## Simulated machines

| `--machines` | the fleet runs on | one way, ms |
| --- | --- | --- |
| `separate`, the default | A machine for each cell, and two a region at least. Each has a cell's hosts and owner, another cell's standby and its share of the gateways. It stands still for 1 to 8 ms at a time, 3% of the time. | 0.75 to 1.25 |
| `one` | One machine, as in `lab run`. It cannot use threads. | 0.1 to 0.2 |
| `free` | Processors that cost nothing. Nothing is batched, and nothing can be squeezed. | 0.1 to 0.2; 0.5 to 0.6 outside a cell, in a fleet of over 2,000 lanes |

A machine has a core for each 1,000 requests a second of its share of the peak, and two at least. Callers and coordinators
have a core each. Cores are shared as under Linux's fair scheduler, in slices of 2.8 ms, from one queue.

Each process takes turns as the real loop does: it reads what waits, wakes its role, writes once to each link, and naps if
it batches. The JSON's `cpu_us` is what a request cost each role.

| work | µs |
| --- | --- |
| waking an idle core; taking a busy one | 45; 22 |
| cold caches, after a sleep of 4 ms or more | 60 |
| a read; a write | 18; 22 |
| a message in or out; at a host, with the stand-in's scoring | 1; 9 |
| a version | 100 |
| one end of a TLS handshake | 1,200 |

The first four rows are [fitted](simulator.md#processor-time) to real processes, and the last two are estimates.
They do not grow with a message's size, nor with a role's own computing.

## The simulated network and store

| part | behaviour |
| --- | --- |
| delay | As above, or half of the regions' round trip. |
| connecting | TCP's and TLS 1.3's handshakes: the dialler's end opens after two round trips. A dead process resets; a paused one's kernel accepts, and then nothing happens. |
| kill | Links close after what was already sent. Behind a cut, the peer finds out from the reset to its next packet. |
| cut | Silence. What was sent waits for a retransmission, after 200 ms plus the round trip and doubling, so an old link stays silent for a while after healing. |
| one-way cut | The open direction carries ten packets or 200 ms, and then stalls for want of acknowledgements. |
| loss | A lost packet comes late, and so does everything behind it. |
| slow link | Only in tests: `Paths::SetDelay` holds packets back by a rule. |
| pause, stall | Input waits, and is delivered before the role's alarm. Stalls last 1 to 20 ms. |
| clocks | Each machine has its own offset, and a drift of up to 50 ppm plus the scenario's. Alarms are 50 to 100 µs late. |
| store | A leader, a majority and the members' distances. An election takes 0.6 to 1.2 s. A write may land though its caller hears an error. A member that lost its disk has no vote until it has caught up. |
| operators | They ask one coordinator after another, with the same change id, and read the policy twice a second. |

It leaves out bandwidth and memory. It runs none of the
daemons' sockets, TLS, gRPC or frame encoding, nor etcd and its guard: the simulated store never loses a write.
Results has the same scenarios on real processes.

## The optimum

| figure | meaning |
| --- | --- |
| `share_of_optimum` | worth above the baselines', against the optimum's, after the warm-up |
| `worst_3s_share` | the same for the worst three seconds |
| `overloaded_seconds` | seconds whose baselines would not fit with 10% more traffic; they are not scored |
| `wasted_compute` | lane time that no answer's stated depth needed |
| `work_run_twice_10s` | in the worst ten seconds, the share of lane time that went to a request on another host than the one that answered it |
| `stranded_lane_seconds`, `share_without_stranded_budget` | only when a region goes silent under a fleet cap: the budget that it may still be spending, and the share against an optimum that leaves that alone too |

The optimum is a linear program for each second. It knows that second's requests and serves them all, on any live
host that the deadline allows, without queueing or jitter, and with the fewest calls: full ones, where requests can share
them. It keeps to the tighter budget from the first answer that shows a change, and a second in which a budget is changing
scores at most 1. The checker reports a bound from its dual, so an imperfect solution can only lower the share.

`--explain` prints, on standard error, each second's share and spend, each class's spend and price against the
optimum's, the mix of depths, and the lost points split into causes that add up:

| cause | requests or compute that |
| --- | --- |
| unserved | were refused, late or lost |
| shallow, deep | stopped before, or went past, the best depth for their class at the optimum's prices |
| class, region | would have gained more on another class, or in another region |
| wasted | bought no stated depth; negative when jitter made the finished work cheaper than its mean |
| idle | was left unspent |

## Refusals and outages

Every refusal is counted under its reason, as `refused_as_no_time` and the like, and under the first cause that fits, as
`refused_CAUSE`. Only `over_hard_limit`, `no_time` and `unreachable` can be excused by a fault, and only the first two by overload. The record
writes the API's `NO_HOST` and `OVERLOADED` as `no_time`.

| cause | the request was sent | limit |
| --- | --- | --- |
| `with_no_way` | within a second of a whole second in which its users could reach no live host in time | |
| `in_overload` | within a second of an overloaded second, or within a deadline before one that a cut caused | `goodput` |
| `in_brief_overload` | just after a fault, and within a deadline of a tenth of a second that was overloaded | what leaves a goodput of 0.9 |
| `after_a_fault` | in the second after a host or router failed | `refused_by_worst_fault`: 0.01% of the run's requests for any one fault |
| `under_packet_loss` | while a host's or router's links lost packets, or in the second after | `refused_by_worst_loss`: a tenth of the loss rate |
| `under_pressure` | during a `squeeze`, or a `stall` whose longest is over a sixth of the deadline, or in the second after | `refused_by_worst_pressure`: the stalls' share of the time, or all but 1,000 a second for each core that a machine has left |
| `by_client_stall` | while the client stood still for a quarter of the deadline | 0.1% of the run's requests |
| `without_cause` | at any other time | 0 |

The limits for loss and pressure are shares of the requests of the event's region in that time, and their figures are 1 at the
limit. Under such pressure goodput is owed only for that part of the requests, and the struck region is not checked for optional
work while refusing or for unspent budget.

An *outage* is a tenth of a second in which half of a region's requests are refused, excused or not. `outages` lists them,
`outage_s` is their length, and `outage_s_CAUSE` splits that. `tariff lab simulate --seeds` ends with the totals of all these
figures, on standard error.

A scenario is judged by what its faults state: a fault that takes a share of the routers, or restarts a host, must cost no other
host's service. Random faults can together take away more than any fleet survives, so they set `excuse_outages`:

- A host then counts only while some way leads to it: from users through a gateway and a matcher, over nodes that run and links
  that pass packets in both directions. The checker draws the same victims as the lab.
- A restarted host counts from when it could have learned the version: from the store, or from a matcher or a majority of
  coordinators that have not lost their memory.
- `with_no_way` and `in_brief_overload` hold however short the shortage, and however long after the fault. Seconds with no way
  for a part of them do not count against goodput.
- A change's second also waits while two faults overlap on the store, or on one region's coordinators or routers.

Where such nodes only lose packets, that second runs at the chance that eight packets in a row pass.

## Checking several machines

Each machine checks its own requests and its own hosts, and one of them merges the summaries:

    tariff lab check run/scenario.toml run --machines 100 --summary 17.summary
    tariff lab merge run/scenario.toml *.summary

`merge` rejects a summary that is missing, repeated, damaged or of another scenario. A single machine's check is
the same code with one summary, and the simulator feeds it rows in memory (`check::Audit`).

| what | one machine | several |
| --- | --- | --- |
| counts, worth delivered, hosts' windows, ledgers | exact | exact |
| a region's or the fleet's windows | every 2 ms | the same, rounded by under 0.01% |
| the optimum | up to 8,192 requests a second | up to 9,000 requests a machine in all |
| answers tied to grants, repeated ids, versions seen by clients, work run twice | up to 2 million requests | 1,000 a machine, by a hash of the id |
| rankings computed again | up to 2 million | 4,000 a machine |

## The checker's tolerances

- A host's ledger is its own account. Its grants are tied to answers, but the cost that it states for a refused
  baseline, and the estimates in its cuts, are taken on trust. Real hosts record only a sample of their cuts.
- A host may refuse from 1.03 times its allowance, or within 5 ms of a deadline, or 0.4 s ahead of its pace, without being
  blamed. Under a divided budget, so may an idle one in the second after it learns of a cut or skips a version.
- If a scenario's round trips make a detour shorter than the direct way, a lost region's users can take it, and
  `answers_faster_than_round_trip` breaks.
- A host's speed is known only within a second of a request's sending. Under a longer deadline, work that runs after a slowdown
  has ended can break `answers_not_covered_by_grants`.
- Without `excuse_outages`, a blackout of over a second that holds no whole second of the run, such as one from 6.3 to 7.8 s, can fail
  a run for the refusals after its first second.
- `work_run_twice_10s` does not count work that one host repeats. That shows as `optional_work_called_baseline`.
- A payload is checked by the client: an answer that does not prove that it reached the ranker is `lost`. Nothing checks that the
  value model and the outcomes were as the scenario states.
- Stale versions and forbidden depths are detected exactly, but counted by whole seconds.
- The optimum charges a slow host its normal cost and takes the loss out of its capacity. Under a region's or the
  fleet's cap, that flatters the optimum.

## Reading a log of requests

Any input but a `.toml` file is read as CSV, in UTF-8. A run's `record.csv` will do.

| column | meaning | if absent |
| --- | --- | --- |
| `time_s`, `time_ms`, `time_us` or `sent_us`; or `timestamp` or `time`, like `2030-01-31 23:59:59.125` | when it was sent; rows may be in any order | an error |
| `value` | what a unit of quality is worth | an error |
| `origin`, or else `region` | the user's region | one region |
| `breadth`, `ambiguity` | 0 to 255 | drawn evenly |
| `history` | 0.4 to 3 | 1 |

Other columns, the case and spacing of names, a byte-order mark, titles above the header and empty rows make no
difference. Commas, semicolons, tabs or bars may separate cells; with semicolons, the decimal mark may be a comma. A
cell that cannot be read stops the command, with its line. The log is held in memory.

Times that were rounded, to whole seconds for one, are spread at random over their unit, and the report says so.

The log must hold all of the traffic, not a sample. A long one is cut to its busiest stretch, and a short one is
repeated. `--fleet` names a scenario whose hosts, budgets and round trips serve it. Without one, the
fleet is like Fennel's: a host for every 50 requests a second, and 60 ms between regions.

## The rivals' settings

`--allocator NAME[:SETTING...]` takes them in this order. All but `naive` serve each request in its nearest live region, and all but `simple` on the
less busy of two hosts. `naive` is not tuned for worth: its loop is set to be calm on `steady`, so that its failures come from the faults.

| name | how it decides | settings, with their defaults |
| --- | --- | --- |
| `simple` | One price for each class, which follows that class's mean backlog. Each class offers its least busy host, priced up by its own backlog, and the depth with the most surplus that fits wins. | the backlog to hold, in deadlines, 0.3; the price's gain a second, 8; its slope on a host, 1 |
| `fixed` | One depth for each class: the best set that fits the logged load, chosen again every two minutes. | the share of the budget to plan for, 1.2 |
| `brownout` | One dial for all requests, blind to value, turned twice a second by the 95th percentile of latency. | that latency, in deadlines, 0.85 |
| `dcaf` | One price, found by bisection on logged requests and rescaled by load. A PID loop caps a request's cost. | the share of the budget to plan for, 1; mean latency in deadlines plus failure rate, 0.9 |
| `dcaf-mean-cost` | The same with one cost for each depth, as in the paper. `dcaf` has Tariff's estimate for the request and its host. | the same; 1.05 and 0.9 |
| `naive` | Regional prices that move every 5 s. Gateways chase the cheapest region. Hosts have a plain queue and no meter. | the share of traffic that a gateway shifts, 0.2 |

No fault can hold a gateway's plan back, because versions ride with the requests. That is why `stale-prices` and `stale-everything` are allocators.
