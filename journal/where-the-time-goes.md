# Where the time goes

This is the state before [routers](routers.md) and [short waits](short-waits.md). The last section has the table after them.

`bench/one_machine.py SIZE --table` plays `one_machine` on real processes with mutual TLS, at 50 ms, for 12 s. Lanes are emulated, and scoring is real.
The machine has 32 virtual cores of an AMD EPYC, and runs nothing else. Each cell is the range of three runs. *Before* is ca5330c5, and *after* is 44850c56, with [fixed frames](fixed-frames.md) and a faster
[gateway](gateway-speed.md), [matcher](matcher-speed.md) and [host](host-speed.md). *Ported* is faa6d14f, in between, which took turns with *before*. *After* ran later, on another such machine.

## The clean rate

Three runs of each, in turn, with 0.4% stolen at most. None was late.

| | requests a second | share | refused | µs: caller; routers; host | in and back, p99 |
| --- | --- | --- | --- | --- | --- |
| 0.5.0 | 252,000 | 0.999 | 9,790, all in its first second; 0; 0 | 13; 34–36; 32 | 13–15 ms |
| 1f5f36fd | 252,000 | 0.999 | 0 | 5–6; 20–23; 14–15 | 11 ms |
| 1f5f36fd | **315,000** | 0.999 | 0 | 5; 19–21; 13–14 | 11 ms |

378,000 is not clean, below. Its share is as good, so its refusals may all be of the first second too. We did not look.

## The table

| | before | ported | before | after | after | the limit |
| --- | --- | --- | --- | --- | --- | --- |
| requests a second | 252,000 | 252,000 | 504,000 | 504,000 | 378,000 | 1,300,000 |
| share of the optimum | 0.918–0.999 | 0.999–1.000 | below 0 | 0.48–0.74 | 0.998–0.999 | |
| refused, % | 0–0.9 | 0 | 28–48 | 0.9–3.3 | 0.25–0.37 | |
| late | 0 | 0 | 0 | 44–369 | 0–90 | |
| stolen, % | 0.1–2.1 | 0.1–3.8 | 0.2–5.4 | 1.7–4.8 | 0.1–1.0 | |
| **µs a request:** caller | 13–14 | 6–7 | 14–15 | 6–7 | 6 | 18.5 for all, |
| gateway | 19–21 | 13–16 | 14–15 | 10–11 | 11–12 | with scoring |
| matcher | 15–17 | 11–13 | 8–10 | 9–10 | 11 | |
| host, without scoring | 32 | 20–23 | 10–12 | 13–15 | 15–16 | |
| scoring | 5–6 | 6 | 1 | 3–5 | 6 | |
| **ms, typical:** way in | 3.3–4.5 | 3.0–3.3 | 9.4 | 6.5–7.3 | 2.9–3.1 | |
| at the host | 0.7 | 0.6 | 0.1 | 0.1 | 0.5 | |
| way back | 5.6–6.4 | 4.7–5.2 | 7.8–8.2 | 5.6–5.7 | 4.8–5.0 | |
| **ms, in and back:** p90 | 11–17 | 10–11 | 30 | 21–23 | 10–11 | |
| p99 | 13–30 | 11–14 | 38–39 | 32–34 | 12–13 | 1.6 |
| slowest | 23–46 | 16–21 | 45–48 | 46 | 16–29 | |

An overloaded fleet serves only baselines, and refuses early, so its microseconds are low. The way in includes the queue for a lane. Times are of one request in a hundred.

**The limit** is that of a prototype with TLS, prices, a meter and resends, and one pinned thread a core. It took 18.5 µs with scoring and 5 µs for the features that it lacks, and added 1.6 ms.
With a quarter of the cores left idle, that is 1.3 million a second. It ran on a Xeon, so this machine's own limit is not measured. We take 49 to 51 µs at 378,000: **2.7 times the limit in processor time, and 8 times in delay.**

What the busy threads did at 378,000, in % of their time. No request touches a disk.

| role | threads | own code and TLS | in the kernel | waiting for a core | asleep |
| --- | --- | --- | --- | --- | --- |
| caller | 6 | 30–32 | 6 | 4–6 | 56–59 |
| gateway | 12 | 26 | 9–10 | 3–6 | 58–62 |
| matcher | 6 | 46–47 | 19–20 | 6–10 | 23–28 |
| host | 24 | 29–30 | 3 | 4–6 | 61–64 |

**The slowest 1%** spent longest at their host in 67 to 74% of cases. Those are deep requests, whose later stages yield to baselines. The rest were slow on the way back (14 to 26%) or in (5 to 11%).

## What stands in the way

1. **The delay is sleep.** A request and its answer wait for seven turns, and a busy loop naps up to 1.1 ms before each. Hosts also hold slow answers for their next write. Threads sleep 60% of the time, and seldom wait for a core.
2. **The matcher's thread fills first.** It runs 66% of the time at 378,000. Its role alone takes 2 µs in a benchmark, and the process takes 11. Each turn writes to and reads from up to 16 links, and one write with its read costs about 18 µs.
3. **Regions that are no distance apart trade requests for no gain:** 8% in a simulated run. So each matcher has twelve gateways' links to serve in each turn, most with one or two requests.
   With `--trip 100`, which keeps requests at home, 504,000 a second got 0.998, 0.998 and 0.770, at 1.5, 0.4 and 5.2% stolen. They refused 0.8 to 1.4%. At 756,000 the machine was full, and 7 to 14% were refused.
4. **A host takes 15 µs,** where its benchmark shows about 5 without transport. [A later profile](host-speed.md#the-real-process) explains the rest.

So fewer instructions in the roles will gain little more. The next steps are fewer links for each turn, by a gateway and a matcher in one thread, and then shorter naps.

## Wrong guesses

- **That fewer, larger processes would be enough.** At c067c07e and 504,000 a second, `6x2x16`, `4x3x16` and `3x4x16` each refused 2% or more in every run. Two of the three runs of `6x4x8` and of `3x4x16` had 23 to 38% stolen, and say nothing.
- **That halving a role's instructions would halve its process.** The gateway's and matcher's fell by a third after their ports, and the processes took the same 10 to 12 µs.

The lab's senders now carry 90,000 requests a second each, not 20,000, and that is part of the caller's gain.

## With routers

At d3729150, on 32 virtual cores of an idle AMD EPYC with nothing stolen. Each cell has three runs of `bench/one_machine.py SIZE --trip 100 --table`.

| | `3x4x10` | `4x4x12` | `5x4x12` |
| --- | --- | --- | --- |
| requests a second | 315,000 | 504,000 | 630,000 |
| share | 0.998–0.999 | 0.998–0.999 | 0.998–0.999 |
| refused; those sampled were all [of the first second](cold-starts.md) | 2,350; 0; 943 | 16,149; 15,870; 2,265 | 26,311; 19,609; 19,549 |
| late | 0 | 3; 0; 0 | 0 |
| µs: router; host without scoring | 9–13; 8–10 | 10–11; 8–10 | 11; 10–11 |
| in and back, ms: p50; p99 | 3.1–3.4; 5.4–5.9 | 2.2–2.9; 5.2–5.3 | 2.1–2.4; 4.7–5.3 |

**None of these sizes is clean in three runs of three.** Each router there carries 52,000 to 63,000 a second, where each matcher of the earlier clean layout carried 52,000 and had no gateway to run. The three late answers are not traced.
The microseconds include spare time that [short waits](short-waits.md) spend. On an idle Xeon, `6x4x12` held 756,000 a second at 0.996 or more in five of [six short runs](cold-starts.md), which had experiments in them.

In turn with 0.5.0, three times each, on 16 cores:

| | 0.5.0 | d3729150 |
| --- | --- | --- |
| `bidder`: µs a request; share | 203–216; 0.976 | 168–179; 0.976 |
| `fast_cards_20ms`: µs; share | 67–71; 0.909–0.915 | 47–54; 0.918–0.921 |
| its refusals | 20; 25; 475, and all fail the checker | 0, and all pass |

## With lighter starts

After [the five changes](cold-starts.md), on two such machines. Runs of 7 s are of 9ea4e628, and those of 12 s of ee3c3617. Each cell lists its runs in order.

| size | requests a second | length | stolen, % | share | refused | in and back, p99 ms |
| --- | --- | --- | --- | --- | --- | --- |
| `4x4x12 --load 0.7` | 353,000 | 12 s | 0.3; 1.6; 0.5 | 0.999 | 0; 0; 0 | 5.6; 6.5; 6.0 |
| `4x4x10` | 420,000 | 12 s | 0.1; 0.2; 3.9 | 0.998–0.999 | 0; 537; 890 | 5.6; 5.8; 6.1 |
| `4x4x12` | 504,000 | 7 s | 0.2; 0; 0.1 | 0.999 | 3,397; 0; 0 | 5.3; 5.4; 5.1 |
| | | 12 s | 0.8; 2.1; 9.1 | 0.999; 0.999; 0.996 | 0; 9,913; 9,013 | 5.6; 6.6; 11 |
| the same on 0.5.0, in turn, with `--apart` | | 12 s | 1.6; 8.1; 0.2 | below 0 | 63%; 74%; 50% | |
| `5x4x12` | 630,000 | 7 s | 1.8; 0.1; 0.3 | 0.996; 0.997; 0.999 | 14,158; 23,806; 1,505 | 13; 8.7; 6.9 |
| `6x4x10` | 630,000 | 7 s | 33; 0.2; 1.8 | below 0; 0.997; 0.997 | 30%; 33,588; 7,270 | 35; 11; 9.9 |
| `6x4x12` | 756,000 | 7 s | 36; 0.2; 1.3 | below 0; 0.928; 0.997 | 51%; 126,084; 47,287 | 35; 34; 12 |

Only the two runs with a third stolen had late answers. An earlier build with four of the changes got 0.58 to 0.87 at 882,000. In turn with 0.5.0, `bidder` took 197–215 µs against 238–257, at 0.975 against 0.976.
`fast_cards_20ms` took 60–62 against 81–88, and got 0.906–0.915 against 0.888–0.899. That machine was slower than the one above, for both.

**The goals of a million a second and 2 ms are missed.** A request takes 28 µs in all: 4 in its caller, 10 to 11 in its router, 10 in its host and 3 for scoring. A million would need 28 of 32 virtual cores, and the fleet falls behind from about 20.
The prototype's limit was 18.5 µs. The profile is flat. In one sample a router spent 57% in its own code, with no function over 2.5%, 23% in the kernel and 8% in its cipher. A host spent 69% in its own code and scoring, and 15% in the kernel.
A router still keeps a record and timers for each request in both of its roles, and a host meters each call of a depth by itself. One record, and one call, are the designs to try next.
