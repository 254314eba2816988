# Callers that give far less than the policy's deadline

**Found by** an independent, model-run check of the core on real processes.

| how it showed | cause | outcome, simulated |
| --- | --- | --- |
| An overload refused regardless of value. | A matcher refuses by value from a queue of half the policy's deadline, which no queue reached. | Of the most valuable quarter, 25% were refused, and now under 5%. |
| A busy region refused up to 3% while a near one had room. | A cell was crowded only from a wait of the policy's patience. | 66 refusals became none. |
| One region's pause or cut refused up to 27 of 9,565 requests that had time for another. | Pulses and timeouts go by the policy's deadline. | [Mended apart](short-callers-failed-over-too-late.md). |

**Fix.** A matcher follows the upper quartile of the time that requests are given. If that is under 0.8 of the policy's deadline, it measures its queues by it.
A request that was given longer may still wait for longer, so one caller's short requests get no other's refused.

**Cost.** Where most callers are short of time, a cell counts as crowded sooner, and more requests go to other cells.

**Tests.** `ShortCallers.*`, `MatchersBooks.ManyShortRequests*`.
