# Machines that stall, and short deadlines across a network

## The problem

In `pressure/stalled_machines`, four of 24 machines stand still for 5 to 65 ms at a time, a quarter of the time. Each holds a cell's hosts and owner, a standby and a gateway.
ca59129 got 0.933 of the optimum there on real machines, and the rebuilt request path 0.962. The target was 0.97. The same fleet with no stalls got 0.993.

About a point cannot be saved, since those lanes do stand still. In the simulator, stalling only routers lost as much as stalling whole machines, though routers have sound
neighbours. Their lag is a mean, about 5 ms here, so a stalling gateway lost only a small part of its turns.

## Options

Simulated, on six cells of 28 hosts with one machine stalling; seed 1.

| change | share of optimum | work run twice |
| --- | --- | --- |
| none | 0.971 | 1.9% |
| callers skip a gateway whose replies are often late | 0.971 | 1.9% |
| callers leave an outlier ten times as readily | 0.973 | 1.4% |
| no standby takes over for lag | 0.972 | 1.9% |
| a standby takes over if the owner's replies are often late | 0.969 | 1.9% |
| no cell is an outlier | 0.969 | 1.9% |
| A: callers skip a gateway that timed out in the last 3 s | 0.976 | 1.0% |
| B: the dearest 15% of requests skip a cell whose owner did | 0.975 | 1.9% |
| **A and B** | 0.982 | 1.1% |

Late replies show nothing, because a process stamps what it sends after its stall. A timeout is the one event that a stall reliably causes. Gateways hold no capacity, so skipping one costs
nothing. A cell does, so only the requests with most to lose skip it; with the dearest 5%, the share was 0.981. Neither rule acts while many peers are unsteady. Under two squeezes the fleet served
97.6% and 64.1% with the rules, and 98.6% and 62.9% without.

## On real machines

Two sets of 24 virtual machines with 4 cores, and 4 more for callers. Each run is 40 s and 4.03 million requests, and no answer was late by Tariff's doing.

| set | code | share of optimum | refused | stolen: median, worst machine |
| --- | --- | --- | --- | --- |
| 1 | ca59129's request path | 0.933 | 28 | 0.9%, 7% |
| 1 | 753767a | 0.962, 0.962 | 28, 50 | 1.2%, 7%; 0.6%, 7% |
| 1 | with A and B | 0.965, 0.966, 0.967 | 25, 71, 59 | 1.5 to 1.9%; **one further machine lost 43 to 51%** |
| 2 | without | 0.961 | 165 | 2.0%, 12% |
| 2 | with | 0.973, 0.969, 0.977 | 1, 220, 18 | 2.5%, 16%; 4.5%, 23%; 3.3%, 17% |
| simulated, 20 s | without; with | 0.970; 0.982 | 1; 0 of 2 million | 3%, 3% |

The simulator is a point kinder, and has the gain right. With the rules, all but 14 of those 394 refusals came before the stalls began, and the first of them 0.3 s after the load went from nothing to
100,000 a second. We did not find why. The simulator does not show it.

Set 1's clocks were up to 59 ms apart, so its runs fail the check that ties answers to grants. Set 2's were set before each run, and pass it.

## Short deadlines

`further/short_deadline` ran alternately on nine such machines. The target was 0.96, and it was missed.

| | share of optimum | refused; late | stolen: median, worst machine |
| --- | --- | --- | --- |
| ca59129's request path | 0.934, 0.939, 0.940 | 0; 1 | 1.5 to 4%, 11 to 13% |
| the rebuilt one | 0.937, 0.945, 0.958 | 1; 0 | 1.1 to 5.9%, 8 to 17% |
| that, simulated: separate machines; without stalls; one machine; free processors | 0.943; 0.952; 0.966; 0.970 | | |

Four of the six points that are lost are depth that did not fit. The optimum has all 60 ms, and six crossings of the network take 6. On free processors with no stalls, a deadline of 54.6 ms
alone loses 1.3 points, which leaves 0.956. So the target needs a better allocation, or fewer hops. In the simulator, against 0.944:

| change | share of optimum |
| --- | --- |
| no batching; twice the period | 0.943; 0.943 |
| hosts keep no margin for late replies; 3, 5 or 7 ms more | 0.943; 0.944, 0.941, 0.933 |
| the library keeps back 0.4 of its margin | 0.945 |

None of these gained either. The means are of three seeds, against 0.945:

| change | share of optimum |
| --- | --- |
| the matcher counts on all of the time left; on 0.9 of it | 0.943; 0.944 |
| that, and hosts plan with no slack at all | 0.940 |
| 1.5 ms of slack; more room for baselines to come | 0.946; 0.944 |
| a plan is tight with room for one baseline; for four | 0.944; 0.937 |
| a horizon 6 ms shorter; longer | 0.940; 0.942 |

## Measured again

The lab now runs emulated hosts only on idle cores, and [each sender in a process](late-callers.md). Hosts hold their answers in busy cells. Runs marked * had the kernel's automatic groups off, so that the hosts' low priority counts in full.

| scenario | share of optimum | refused | late | work run twice | stolen: median, worst machine |
| --- | --- | --- | --- | --- | --- |
| `stalled_machines` | 0.967, 0.980*, 0.967 | 14, 24, 40 of 4.03 million | 1, 0, 0 | 2.0, 1.2, 1.8% | 0.8, 2.1, 0.7%; 34, 18, 27% |
| `short_deadline` | 0.964, 0.965*, 0.948 | 0 | 0 | 0.1, 0.1, 0.2% | 1.1, 0.4, 0.8%; 4.9, 3.4, 9.8% |

Of those 78 refusals, 31 came in the first 0.6 s. Most were in `central`, whose callers' machine had 16% stolen in the first run, and 9 had been sent to `europe`, 95 ms away. The two machines that we sampled there were
80% busy then, and resent up to 37 packets in a tenth of a second. The routes had Linux's first window of ten packets, not [the one that long links need](long-links.md). That is the likely cause, but we did not
run this scenario with the larger window. The other 47 came at three moments, each in one region.
