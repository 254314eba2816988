# Routers on separate machines

## The question

One machine of 32 cores is full at about 700,000 requests a second, and its links are loopback. So it cannot say whether [routers](routers.md) carry twice as much on twice the machines,
or what a real network adds to a request's cost. We asked that of three sizes, up to 3 million a second at 50 ms, calm and through a cap and a site's loss and return.
Each smaller question below got the smallest fleet that could answer it.

## The answer

**Throughput grew in proportion to machines, but every run failed the checker.** 72 machines answered 3.0 million requests a second in time, at the same cost for each as 12.
The aims were a share of 0.97, none late and under 100 in a million refused. Only calm runs on 6 and 12 machines met all three, once at each size.

The runs are of `scenarios/scale/six_sites.toml --routers --hosts 2N --traffic N --budget 0.5 --gateway-rate 21000`, on 12N virtual machines of 8 cores of an AMD EPYC. Each machine had two routers, four hosts
and a caller, and 42,000 requests a second at the peak. Lanes and round trips were emulated, and the budget was 0.45 of the lanes. Traffic between machines passed through tunnels, which took up to 0.8 of a core on each.
The calm runs have no events, last 20 s and take 5 s to reach their rate. The others last 36 s and also ramp up. Clang 16 built 48093e72 with this entry's changes. Each row is one run.

| machines | run | answered in time a second, at the peak | share | refused in a million | late | stolen: least, median, most | µs: caller, router, host |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 12 | calm | 504,000 | 0.987 | 230 | 38 | 0, 14, 42% | 6, 20, 17 |
| 36 | calm | 1,510,000 | 0.977 | 1,200 | 2,481 | 1, 12, 38% | 7, 22, 18 |
| 72 | calm | 3,002,000 | 0.929 | 9,000 | 11,301 | 1, 12, 55% | 7, 21, 18 |
| 12 | cap and lost site | 489,000 | 0.927 | 7,300 | 1,584 | 0, 5, 54% | 6, 20, 16 |
| 36 | cap and lost site | 1,501,000 | 0.932 | 3,400 | 1,981 | 2, 15, 47% | 7, 22, 19 |
| 72 | cap and lost site | 3,015,000 | 0.947 | 2,300 | 2,295 | 1, 9, 36% | 7, 21, 17 |

*Late* leaves out those that the caller's longest stall explains, which were 2 to 9 times as many. Scoring took 2 to 3 µs more. Earlier builds, which lacked the cure for [cold starts](cold-starts.md), ran so:

| machines | run | share | refused in a million | late | stolen: median, most |
| --- | --- | --- | --- | --- | --- |
| 6 | calm, twice | 0.946; 0.995 | 16,000; 0 | 0; 0 | 11, 37%; 14, 19% |
| 12 | calm, twice | 0.987; 0.993 | 640; 7 | 0; 0 | 10, 28%; 9, 30% |
| 36 | calm, twice | 0.966; 0.909 | 2,700; 10,700 | 2,577; 757 | 8, 45%; 18, 50% |
| 36 | cap and lost site | 0.909 | 6,900 | 11,158 | 9, 55% |
| 72 | calm | 0.880 | 15,900 | 9,394 | 14, 59% |
| 72 | cap and lost site | 0.819 | 21,300 | 12,557 | 18, 58% |

We lost the summaries of six more runs by a mistake in collecting them. One was of 84 machines, and refused about 3%.

## The promises

In all 40 runs that were judged, no request or change was lost, no version fell, no sampled ranking was wrong, and no second passed 1.05 of a budget.
The last run on 72 machines had 94 million requests, and its peaks were 1.046 for a host, 1.020 for a region and 1.004 for the fleet.

**Late responses broke the first promise in 26 runs, and refusals without a cause that the checker knows broke the second in all 40.** The checker is not told of stolen time.
In 24, regions spent on depth while they refused. In 11, a site's loss cost over 0.01% of the run's requests; the last run passed that narrowly.

### Clocks

Unset, the machines' clocks were up to 18 ms apart, and drifted by 1 to 3 ms in a run. We set each one's time and rate by the quickest of 60 round trips to one machine.
After the runs of the first table they were within 1.1 ms of it, and after any run within 3.1. No run then had a reverted version or an uncovered answer.

To be sure of the cause, we ran three parts of a small fleet on one machine. With one caller's clock 30 ms ahead, the checker found 7 reverted versions and 1,482 uncovered answers in 3,137. Without, it found none.
Answers faster than their round trip came only in the six runs of the slow start, where the emulator added less delay than in the others.

## Where the misses come from

**Most refusals are of callers whose own machine is being stolen from.** These are the seconds of the calm run on 72 machines, by what each machine lost in that second:

| stolen | under 5% | 5–10% | 10–20% | 20–30% | 30–40% | more |
| --- | --- | --- | --- | --- | --- | --- |
| machine-seconds | 246 | 206 | 245 | 119 | 78 | 92 |
| refused in a million | 340 | 900 | 1,200 | 1,500 | 6,500 | 85,000 |

So a sixth of the time has 92% of the refusals. A timer at the highest priority shows what stolen time is there: on such a machine, 50 to 150 stalls a second of 3 ms or more among its cores, and few over 25.
A request waits at its caller and its tunnel, both ways, and no router can spare it that. A larger fleet nearly always has a few such machines. But even the quiet callers missed the aim, and more so in the larger fleets. We did not trace theirs.

**Late responses look like freezes that the kernel charged to the caller as work.** We logged the caller's processor time between its turns, for late responses. Eight of the 12 that we read had one step of 11 to 46 ms of it, where the usual is under 1.
We did not profile those steps, so [a stolen core](late-callers.md#freezes-that-count-as-work) is likely and not proven. Others had several stalls, of which the record excuses only the longest.
A few on quiet machines came just as the lost site returned, and may be the caller's own handshakes.

**The cap leaves little room for 0.97.** A lost site's budget stays unspent for about 6 s, since it may still be spending. Simulated with free processors and one machine's load for each site, the seconds average 0.976, and those six get 0.91 to 0.93.
Against an optimum that also leaves that budget alone, the last run got 0.968.

## A site that comes back

Its routers come up one by one, and have yet to find their hosts. Callers moved all of their requests to the first that served, and the site refused them for 0.4 s.
A caller now moves them back over a second, as with Envoy's slow start, but only while another region has room and is in reach.

These are three sites of 6 machines, in turn, in the two seconds after the return. The median machine had 7 to 9% stolen.

| | refused by the site that returned | refused in all |
| --- | --- | --- |
| at once | 12,457; 1,000; 10,007 | 16,529; 1,597; 11,633 |
| **over a second** | 460; 582; 5 | 3,350; 3,222; 1,518 |

It is not enough by itself. On 72 machines the site refused 43,807 with it, in the worst run above, and 165 in the last, which also had the cure for cold starts and half as much stolen.

## What did not help

| tried | outcome |
| --- | --- |
| 84,000 a second on each machine | On 6 machines it got 0.82, and refused 3.5%, with a median of 17% stolen. |
| Machines of 4 cores | Side by side with those of 8, they lost as much, up to 49%. |
| Polling on every idle core, so that none must be woken | The worst machine lost 12 to 17% in place of 38 to 59%. But all then stalled regularly, as under a quota, and 2 to 3% were refused. |
| Polling on six or seven cores | The median stolen fell from 9% to 3 or 4%. Refusals were 600 to 5,700 a run, against 65 and 5,750 without. |
| Leaving out the worst machines | We kept the best 72 of 84, and the next run still had one with 59% stolen. |
| The quietest third of 36 machines only call | It got 0.933 calm and 0.887 with faults. Late responses fell to 1 and 60, but the callers' machines did not stay quiet, and the others carried half as much again. |
| Hosts at the ordinary priority | They refused 273,000, 9,400 and 26,000, against 155,000, 26,000 and 35,000 at the lowest. That is within chance. The lab keeps it, since an operator would run them so. |

Our wrong guess was that stolen time belongs to a machine. It comes in spells of some seconds, and one run says little of the next.

## Ten million a second

This is arithmetic, and was not run. At 47 µs a request it is 470 busy cores besides the network's, or 240 of these machines with 480 routers. From 12 machines to 72 a request cost the same, but the median latency rose from 6 to 12 ms.
The coordinators together used under two cores. A region of a few fast hosts has at most 32 shards, which at this load is 670,000 a second. So it takes 15 regions, or more shards in each.
To meet the aims it would first take machines whose cores are their own.

## The first attempt

**It did not answer the question, since the machines lost up to 65% of their time to their hypervisors.** Which machine suffered changed from run to run. Traffic between machines also passed through tunnels that took up to 1.6 of a machine's 8 cores.

Each row is one run of `scenarios/scale/six_sites.toml` with `--routers`, on a Clang build of 76caed5b's code, on virtual machines of an AMD EPYC. The calm runs have no events, and reach their rate in 4 s. Sites were 10 ms apart, or about 4 within a pair.

| machines | requests a second | run | share | refused | late, besides callers' stalls | stolen: least; most |
| --- | --- | --- | --- | --- | --- | --- |
| 6 | 504,000 | calm | 0.46 | 10.6% | 5,831 | 3%; 54% |
| 6 | 504,000 | calm | 0.43 | 10.3% | 5,185 | 1%; 55% |
| 12 | 1,008,000 | calm | below 0 | 17.3% | 21,620 | 1%; 55% |
| 6 | 252,000 | calm, half the budget | 0.56 | 9.7% | 11,247 | 8%; 62% |
| 12 | 504,000 | calm, half the budget | 0.52 | 9.2% | 11,243 | 1%; 65% |
| 12 | 504,000 | the same with the cap and the lost site | 0.31 | 12.9% | 19,655 | 1%; 65% |

Refusals follow stolen time, and not the rate. On six machines at 84,000 a second each:

| stolen from the callers' machine | 1–4% | 5–10% | 17–31% | 54–55% |
| --- | --- | --- | --- | --- |
| of its requests refused | 0.05–0.14% | 0.09–3% | 3–13% | 43–50% |

- **A request cost 16 to 19 µs in routers** on the quieter machines, against 11 on one large machine. Hosts took 14 to 15.
- **The hosts had 8 lanes,** which made a site one shard on one machine and three on two, and they were not beside their routers. Both have changed.
- **In the run with faults,** none was lost, no sampled ranking was wrong, and no change was lost. Spending peaked at 1.04 of a host's budget and 1.02 of a region's. The lost site's callers refused 0.7% in all.
- **The checker also found** answers faster than their round trip, answers that no grant covers, and on 12 machines a few with a reverted version: 10 in the last run.
  The last two compare times from different machines, whose clocks agreed only within tens of milliseconds, and the first assumes round trips that we did not measure. No host's own ledger showed a version fall in that run. [Unset clocks reproduce the last two](#clocks).
