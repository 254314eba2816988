# Stalls were called the hard limit

All figures are simulated.

- **Found by** the checker's rule on falsely named limits.
- **How it showed.** When half of the hosts began to stall, a few refusals said `OVER_HARD_LIMIT`, though the fleet spent far less than its budget.
- **Cause.** A matcher gave that reason for any full queue, until most of its hosts had timed out. And requests that a stall had kept waiting went on to hosts that were truly full.
- **Fix.** The reason is `NO_TIME` unless baselines take 0.8 of the allowances of the product's hosts, and the request still had a third of its time. Such a refusal is marked `queues_full`.
  We first left that out, as if only a name changed. But the library tries `NO_TIME` again, and in a real overload 78 requests then waited out their deadline, where a test allows 20.
- **Tests.** `Reasons.HostsThatBeginToStall*`, `Reasons.AnOverloadOfBaselines*`

| rule | seeds of 40 with a false reason |
| --- | --- |
| Hosts' whole spend is near their allowances. Depth keeps it there at all times. | 19 |
| Their baselines' spend is. | 12 |
| That, and few of the gateway's recent refusals came from hosts with allowance to spare. | 8 |
| That of baselines, and a third of the time is left. | 0, and 0 of 40 others |

With the admission window, one seed of the 40 had one false refusal again. Its cell was stalling, and whether it said so changed from reply to reply.
A gateway now remembers that for a second, as it did for the cell's neighbours. Only the reason's name changes. No seed of 100 has a false one.
The price: a cell that is truly full is called `NO_TIME` for a second after it has reported a stall.
