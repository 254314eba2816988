# Routers on separate machines

## The question

One machine of 32 cores is full at about 700,000 requests a second, and its links are loopback. So it cannot say whether [routers](routers.md) carry twice as much on twice the machines,
or what a real network adds to a request's cost. Six sites of one machine with 8 cores, and then of two, are the smallest fleets that answer both. The second also takes a cap, and loses a site at the peak.

## What we found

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
- **In the run with faults,** none was lost, no sampled ranking was wrong, and no change was lost. Spending peaked at 1.04 of a host's budget and 1.02 of a region's. The lost site's callers refused 0.7% in all.
- **The checker also found** answers faster than their round trip, answers that no grant covers, and on 12 machines a few with a reverted version: 10 in the last run.
  The last two compare times from different machines, whose clocks agreed only within tens of milliseconds, and the first assumes round trips that we did not measure. No host's own ledger showed a version fall in that run. We did not trace them further.

## What to do differently

- **Nothing moves work off a machine that is half stolen.** Its callers stall too, so the fleet cannot cure all of it. But a stalled machine also hurt its neighbour: one with 1.4% stolen refused 9.8%, beside one with 55%. That is worth tracing in the simulator.
- A shard's hosts are dealt by number, while the lab placed them by cell. So on two machines a site, much of the work crossed the tunnels, and each shard had a host on the stalled machine. The lab now puts each host beside its router; that has not been run on separate machines.
- The hosts had 8 lanes, which made a site one shard on one machine and three on two. So some routers matched nothing, and others twice their share. The scenario now has 10.
- Measure stolen time under load first, and replace the machines that suffer most. Set the clocks.
