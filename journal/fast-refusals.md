# Why fast fleets refused without a fault

## The problem

On real processes, 8 of [15 timed runs](speed-against-0.3.0.md) refused requests without cause, up to 0.5% of them. The simulator refused none.

The real runs here are on 12 cores of a shared 32-core virtual machine, built with Clang, unless they say otherwise. With under 1% stolen, the old build refused nothing in two runs of
`fast_cards_20ms`, four of `wide_hosts` and three of the calm start of `many_sites`. With 1.4% stolen `fast_cards_20ms` refused 31, and with 10% it refused 1,341. Nearly all refusals were `NO_TIME`, in
bursts of 10 to 100 ms. So the machine starts each burst. The question was why a stall of a few milliseconds costs hundreds of requests.

We logged each turn that used over 2 ms of processor time or waited over 1 ms for a core, and matched `perf`'s samples to those turns. There are three mechanisms.

## 1. Copies bury a fast host

A host of `wide_hosts` uses 60 to 80% of its own thread, with the stand-in's scoring. Its matcher sees only lanes. After a stall of 10 ms the host is ejected, and its 200 open requests are
copied to the other host, which gets all new requests too. That one falls behind and is ejected in turn. The matcher warns the gateways, which send copies through the other matcher, and they warn the callers.
In one run, hosts read 6,706 copies whose time had run out, and 1,067 requests were refused. The retry budget does not help, since its burst must cover a region's loss.
A cold start can set off the same thing: one run refused 688, all in its first half second, while the traffic swung from one host to the other.

The simulator shows it once hosts stall. *Stalled* below is 7 s of a scenario with this event, and `[1, 4]` at 20 ms. That is 280,000 requests.

    { at_s = 0.1, for_s = 6.8, do = "stall", role = "host", length_ms = [1, 10], share = 0.15 }

| refused in two seeds, simulated with `--machines one` | `wide_hosts`, stalled | the same without cells | `fast_cards_20ms`, stalled |
| --- | --- | --- | --- |
| before | 11,788; 9,887 | 12,828; 9,504 | 3,706; 4,887 |
| baselines are not packed onto a host with 32 unread | 15,659; 13,103 | | 4,724; 3,767 |
| an ejected host returns once the others are as far behind | 15,080; 12,142 | | 4,203; 4,862 |
| no hedge from a host that goes on answering | 7,982; 10,505 | | 7,154; 6,599 |
| no warning while some host answers | 7,610; 9,340 | 12,514; 13,920 | 936; 1,094 |
| no hedge to a host with 128 unread | 6,198; 4,637 | | 2,810; 2,278 |
| at most 32 *copies* unread at a host, the gateways' included | 0; 203 | 0; 44 | 1,773; 999 |
| that, and no warning while some host answers: **chosen** | 0; 4 | 0; 0 | 761; 929 |

The share of the optimum rose from 0.72 and 0.95 to 0.97 and 0.99 on the first, and from 0.76 to 0.80 on the last.

- A limit on all unread requests has no right size. A host that gets 60,000 a second in turns of 4 ms always has over 128, and would never get a copy. A window on copies alone
  opens as fast as the host reads, so an idle host takes hundreds within a few milliseconds.
- With three fast hosts at 30 or 50 ms, of which one was paused and one killed, and then a matcher killed, no request was refused before or after.
- As landed, a matcher still warns if it could send no copy and the host has been silent for a patience. Otherwise a request on a dead host would have no way left once the budget is spent.

We had expected packing to be the cause, since it sends everything to one host. It made no difference.

## 2. A host read for 12 ms before it worked

Each host had about three turns a second of over 4 ms, and up to 18 ms. Their profile was that of any other turn. The loop reads for 4 ms, and then looks again for up to 8 ms of processor
time before it wakes a role, so that a router does not take its own backlog for a peer's silence. But a host's timers start shared calls and send answers, and it gives a matcher over a second.
So a host now reads for half a millisecond, and looks again only after a stall of 50 ms. Any stream's reads also stay at one record while they are slow.

| refused, real processes, in turn | before | hosts favour timers: **chosen** | and routers read for 1 ms, not 4 |
| --- | --- | --- | --- |
| `fast_cards_20ms`, stalled | 4,077; 5,800; 3,815 | 4,935 (5% stolen); 1,538; 575 | 1,582; 1,653; 963 |
| `wide_hosts`, stalled | 115; 266; 697 | 214; 1,067; 1,473 | |

These runs lack the window, and by itself the change made `wide_hosts` worse. The first column also had 30 late answers in one run, and the second had one in another.

## 3. A plan fills a full machine

`many_sites` runs over a hundred processes, which kept 10 of the 12 cores busy while they were profiled. Its bursts came about every 0.6 s. In the busiest moments the twenty coordinators used
2.0 cores, against 0.9 on average, and callers waited up to 18 ms for one. We take those moments for plans. This is not fixed: in a real fleet the sites share no processors, and here the cure is a lower cost for everything.

We tried asking the kernel for slices of 0.3 ms for the request path's threads (`sched_setattr`), so that they pass the coordinators. On nine cores that refused 384, 580 and 299,
against 610, 1,429 and 59. It was dropped.

## Both changes on real processes

Old and new took turns on a 32-core machine that ran nothing else, built with GCC. The two stalled scenarios ran side by side, on 12 cores each. No answer was late.

| | refused before | after | share before | after |
| --- | --- | --- | --- | --- |
| `wide_hosts`, stalled | 11,338; 5,718; 13,212 | 5,757; 6,350; 9,412 | 0.69, 0.81, 0.51 | 0.82, 0.80, 0.76 |
| `fast_cards_20ms`, stalled | 12,801; 10,735; 19,618 | 5,035; 5,978; 11,256 | 0.55, 0.56, 0.42 | 0.65, 0.63, 0.61 |

That halves the medians, which is far less than the simulator's gain, and the ranges overlap. A request took about a third more processor time there than on the first machine,
so the stalled hosts' threads were probably full. We did not profile it.

## What is left

Nothing prices a host's own thread. One that is full builds a queue in its socket, and only the gateways' pressure relieves it.

At 20 ms a baseline may wait 6 ms for a fuller call, and a caller that has seen a stall keeps up to 6 ms for itself. Two stalls of 4 ms in one request's way then still cost it its answer.
