# A check of callers, outcomes and clocks

Earlier checks of leases used unary calls, a deadline of 800 ms and no round trips. This independent, model-run check tried the rest, with real processes.
Each script ran once, most of them on crowded cores. Every answer was computed again, and spend was taken from the rankers' own record.

| what was tried | result |
| --- | --- |
| 0.3.0's library and proxy, with round trips, offset monotonic clocks, 9 faults and 28 changes | 63,132 requests, and no promise broken |
| the same with today's callers at 50 ms, and a kill of the whole fleet | 12 of 53,237 responses were up to 2 ms late. Two fleets shared the cores, and the cause was not traced |
| products edited, removed and staged, with deadlines down to 1 ms and back | the library followed each change |
| full disks under ledgers, decision logs and a store member; a damaged member | no refusal, and no lost change |
| usage by caller | answers exact, and lane time within 0.1% of the rankers' |
| nodes replaced at each other's addresses under a cap | no refusal or overspend; one answer was 1 ms late on starved cores |

**Finds.** [An operator's clock began waiting caps](bugs/an-operators-clock-began-waiting-caps.md), which is mended. Three are open:

- A planner whose clock is ahead ends a timed cap.
- A matcher that is stopped together with one of its hosts strands that host's part of a cap.
- Gateways that were replaced at other addresses stay among the laggards.

**Wrong guesses.** The library learns a product's deadline from responses, so a deadline too short to send anything seemed likely to stick. It did not.
Receipts also seemed to be rejected after an edit of a deadline. In fact the starved caller reported them 16 s late, after a staged change had added a depth.

**Not tried.** Real processes with a wrong time of day, since the programs do not start under libfaketime. The two finds about clocks are from the simulator.

**The checker.** 0.3.0's and today's gave the same verdicts on one simulated record with nine kinds of planted fault, both whole and as three machines' summaries.
Both caught eight. Neither notices that 1% of 80,000 rows are missing, which the schedule's noise allows.
