# The checker passed a collapse, and failed runs for a harmless event

**Found by** an independent, model-run check of random faults.

**How it showed.** A squeeze that refused nearly every request for 5 s passed. The same run failed once a stall was added, which cost only 1% more. Outages that would last minutes looked brief.

**Cause.** A squeezed fleet owed only one machine's answers, and had one limit for the whole squeeze. Each refusal was held to one event's limit alone. Every random fault healed by 22.5 s.

**Fix.** Each machine owes its answers throughout. Overlapping events share their refusals, and some random faults stay. [The reasons for each change](../charging-refusals.md) are given apart.

**Cost.** None to the product. Severe squeezes now fail, for [a bug that is open](../collapse-in-a-squeeze.md).

**Test.** `Doctored.EachMachineOwes*`, `Doctored.ASevereSqueeze*`, `Doctored.OverlappingFaultsEach*` and `RandomFaults.AboutOneRunInFour*`.
