# Full turns, and scarce cores

## The problem

[Turns](event-loop.md#batching-by-slack) followed the deadline and the load, and got two cases wrong. Near its limit a router waited the whole 4 ms, though a turn
already had a thousand messages: the median at 70% was 17 to 25 ms. And at 55 ms a router with 500 requests a second hardly batched, though its wake-ups
filled the machine: `many_sites` used 11 of 12 cores, and a process waited 400 to 550 µs for a core each time, to run for 150.

## A fixed gap

Single real runs on 12 cores, of 11 to 17 s. Time is of gateways and matchers, in µs a request.

| | as before | 1.8 or 2 ms | 3 ms |
| --- | --- | --- | --- |
| `many_sites`: share; refused in a thousand; time | 0.87; 9; 444 | 0.966; 0.3; 381 | 0.974; 0.4; 333 |
| `bidder`: share; time | 0.966; 204 | 0.970; 138 | |

So why not always? With a machine for each process, the simulator has a gap of a 25th of the deadline halve the routers' time and cost share: 0.5 points
on `many_sites`, 1.6 on `bidder`, 0.2 on `fast_cards` and 5 on `fast_cards_20ms`. A point is 3% of the hosts, which is far more than the routers.

## The rule

- **Scarce cores.** The kernel says how long a thread has waited for a core. Over the time that it ran, that was 0.15 on an idle machine, 0.5 on `bidder` and 3 on `many_sites`.
  From 0.3 to 0.8 the gap grows to twice the period. One stall counts little. At first that held for any load, and two runs of `wide_hosts` beside builds fell to 0.94 and 0.76.
  Its turns already had 60 messages. So now only a turn of under 16 is stretched. Two further pairs of runs got 1.00 with and without that limit, so its gain is not shown.
- **A full turn.** A turn costs about 100 µs, and 20 for each socket, against 2 or 3 for a message. So it waits for 128 messages and 16 a socket at most. A matcher with 100 hosts keeps its
  long turns. We did not take the gap that minimises a sum of waiting and processor time, which falls with the root of the load: by our estimate it doubles the time at a tenth of the limit.

## Results

The rule did worse than the fixed gaps above: `many_sites` got 0.93 and 0.83, and 0.918 over its whole 50 s. Wake-ups were a fifth dearer in those runs, in roles that had not changed too, so we cannot say
how much of that is the rule's.

One run each of `bench/forwarding/ceiling.py`, on a machine whose p99 at 500 requests a second was already 5 ms:

| requests a second | gateway: µs; p50, p99 ms | matcher |
| --- | --- | --- |
| 10,000 | 17; 9, 13 | 15; 10, 15 |
| 71,000 | 7.8; 6, 19 | 6.4; 25, 60 |

A p99 of 5 ms is missed. The roles round the one that is measured have less load each, and so still wait 2 to 4 ms. We did not find why the matcher's run was so slow; no process was half busy.

The simulator has the full turn, but does not yet tell a loop of its waits for a core.
