# Callers that give far less than the policy's deadline

**Found by** an independent, model-run check of the core on real processes.

| how it showed | cause | outcome, simulated |
| --- | --- | --- |
| An overload refused regardless of value. | A matcher refuses by value from a queue of half the policy's deadline, which no queue reached. | Of the most valuable quarter, 25% were refused, and now under 5%. |
| A busy region refused up to 3% while a near one had room. | A cell was crowded only from a wait of the policy's patience. | 66 refusals became none. |
| One region's pause or cut refused up to 27 of 9,565 requests that had time for another. | Pulses and timeouts go by the policy's deadline. | [Mended apart](short-callers-failed-over-too-late.md). |

**Fix.** A matcher measures its queue against the harmonic mean of the timeouts in it, weighted by cost (`matcher/queue_deadline.h`). Hosts run baselines by deadline, so that is the length
at which the queue overflows, whatever the mix. All requests then bid for a place by value. One with clearly more time is spared until requests are seen to wait for half of that.
Requests that never get a place do not count, and with no short request queued the measure is exactly the policy's deadline.

**Tried**, simulated, with a policy of 1,000 ms and baselines at 1.4 times the hosts. The table gives the share refused of the short callers' most valuable quarter.

| requests that give 140 ms | upper quartile of callers' times, and each order by its own | harmonic mean of the queue |
| --- | --- | --- |
| 20% | 99% | 0% |
| 50% | 50% | 0.7% |
| 70% | 37% | 0.7% |
| 90% | 4.5% | 2% |

- Without sparing those with more time, callers of 20 ms got up to 2% of a quarter of the others refused below capacity.
- Taking a host's refusal for an overflow changed nothing of note.
- Letting only requests that are short beside the queue join it up to 0.8 of the measure refused about 180 of 16,600 in a nearly full fleet, against 46.

**A regression of the first fix**, found by a second model-run check: short requests no longer passed a queue of patient ones, and a burst that the queue could absorb refused 7 to 8% of them.
They may again join any queue up to half of the policy's deadline, and their hosts judge. The cell counts as overflowing once hosts turn away over 3.5% of the orders.
Simulated, with seven in ten giving 120 ms, a burst refused 2.1% of them before that, and 0.3% after. Taking any one refusal by a host for an overflow refused 2.8%. Without any such sign, overloads ignored value again.

**Cost.** Where callers are short of time, a cell counts as crowded sooner, and more requests go to other cells. In an overload, the least valuable requests with the whole deadline are now refused too.
A burst that does overflow costs more refusals than with no shedding by value: 1.8% against 0.85%, simulated, where the patient requests were as valuable as the short ones.

**Still open**, simulated. The cause is by reading.

- Beside callers with the whole deadline, callers of 20 ms lose up to 37% of their most valuable quarter in an overload, and 1 to 6% of all at nine tenths of capacity. A host keeps no room in its meter for them.

Shedding for processor time also goes by the policy's deadline, and was not tried with short callers.

**Tests.** `ShortCallers.*`. Expected to fail: `KnownBug.*ShortCallers*`.
