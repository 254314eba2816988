# Packet loss refused most requests

**Found by** the project's own fault runs, and an independent, model-run check of clients' records.

**How it showed.** With 15% of the routers' packets lost, [three quarters of the requests](../packet-loss.md) were refused.

**Cause and fix.** Real processes, 250 requests a second for 8 s, on a busy machine. Each row adds to the one before.

| cause | fix | refused of about 2,000 |
| --- | --- | --- |
| A packet that is lost twice holds up its link for 44 ms, and then again. | A short link that has lost packets in the last 2 s takes the kernel's least timeout. | 124, 245, 432 |
| The gateway took those waits for a shortage of processor time, and shed. | On such a link, only delay that all the latest replies met counts as transit. | 23, 100, 115, 217 |
| The retry budget ran out, and the timeout grew with the waits. | Resends from such a link are free, and its waits do not lengthen the timeout. | 0, 8, 12 |

At 500 requests a second in the lab, four runs refused 1, 29, 35 and 95 of 4,000.

**Cost.** More acknowledgements on a link while it loses packets. A request still has four attempts a hop, and pressure still denies copies.

**Still open.** Before Linux 6.15 a socket cannot choose its timeout. The simulator has that kernel, and still refuses nearly all: `KnownBug.PacketLossOnEveryWay*`.
Every connection is then stuck for much of the time, so a second one does not help enough. That would take [another transport](../packet-loss.md#what-is-left).

**Tests.** `test_a_region_whose_routers_lose_packets_still_serves`, `PacketLoss.IsNotTaken*`, `Rule.TheBudgetDoesNotEnd*`, `LossRecoveryTest.ALinkIsLossy*`.
