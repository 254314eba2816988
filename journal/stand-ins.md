# Fennel's stand-ins must cost next to nothing

## The problem

The ranker runs 1.5 million times a second in a full fleet, and for every request of a simulation. All of Tariff is
meant to take 180 µs a request, so a stand-in that took 30 would blur that figure and slow the simulator.
Times are from `tariff-bench` on one core of a busy AMD EPYC; runs differ by up to 30%.

## Ranking

Hashing vectorises well, so picking the best was the cost. Scoring and then taking the best 100:

| method | of 200 | of 3,200 |
| --- | --- | --- |
| `std::nth_element`, unsorted | 1.8 to 2.0 µs | 18 to 20 µs |
| bisect on a threshold by counting, then sort by counting | 0.8 to 1.0 µs | 4.5 to 5.5 µs |

Quickselect mispredicts a branch for every other key. Bisection passes over the keys more often, but with no branches
and sixteen at a time. Score and position share one 32-bit key, so ties need no code; that limits a stage to 65,536
candidates. Both methods stay in the benchmark.

| instructions | baseline | deepest depth |
| --- | --- | --- |
| plain x86-64 | 1.0 µs | 18 µs |
| AVX2 | 0.6 µs | 9 µs |
| AVX-512 | 0.4 µs | 5 µs |

`-march=native` would make a package that crashes on older machines, so the loops are cloned for each level and chosen
at start-up. In a live host, whose caches are cold at each wake-up, scoring comes to 13 to 17 µs a request.

## The value model

A table of 17 by 17 feature levels, interpolated: 30 ns, or 55 to 70 with a bias. Every depth and every point is fitted
on the same request ids, so the error of a gain is far below that of a quality. With 100,000 ids, two independent fits
differ in their gains by 0.0024 (root mean square; 0.0085 at worst), where the mean gain is 1.49.

Against the reference table, our gains are 0.008 higher on average and 0.026 off at worst. We first put that down to
too few samples, but going from 8,000 to 100,000 did not remove it, and a second seed gave the same 0.009. So it is
most likely the reference's own sampling error.

## Emulated lanes

A batch holds its lane from the moment that it is started, never from when the one before was due to end. Back-dating
would hide each late timer, and would let a host skip the wake-up between stages, which is the largest cost that it
has: a host runs 2.9 batches a request, and its profile has no other hot spot. But it would record work at times when
the host had not yet decided on it. We kept the honest version. The wake-up went later, once a host could decide
[several batches ahead](host-wake-ups.md#a-plan-for-the-lane).

## The ledger

A grant must be on record before its answer leaves, and outlive SIGKILL. A buffer loses the last grants, and a `write`
for each costs 640 to 770 ns with warm caches. A store to a mapped file costs 70 to 80 ns, page faults included. The
mapped file counts as the host's memory, so it is cut into segments of 256 KB; a host has about 2 MB of private memory
with it. Space is reserved before mapping, since a full disk would otherwise arrive as SIGBUS. A cut records a whole
knapsack, so cuts are sampled by bytes a second.
