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
