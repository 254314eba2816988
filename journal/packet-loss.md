# Packet loss

## The problem

Of the refusals in random faults that are neither overload nor an outage, packet loss causes the most: 95% in seeds 50201 to 50400, and about as many in ca59129.
Nearly all come from a few seeds in which every way that is left loses packets. Failover cannot help there.

TCP repairs one loss quickly, since the next packet shows it. But a packet that is lost twice, or one that fills a window that losses have shrunk, waits for the
retransmission timeout. Linux makes that at least 200 ms, which is more than the deadline, and everything behind it on the link waits too. A link with 1,000 packets a second and 5% loss
is stuck for about a third of the time, and a request crosses six of them.

We first took this for the simulator's crude TCP, and meant to teach it RACK. A real run showed that the kernel does much the same.

## Options

Real processes on one busy machine: ten hosts, 500 requests a second, and packets dropped for 8 s. Each cell is the refusals of those 4,000 requests, in one run or as the range of several.
Where both ends of a link are struck, each drops its share.

| least timeout | routers, 5% both ways | hosts, 30% out | routers, 15% both ways | routers, 30% out | all, 30% in | routers, 30% both ways |
| --- | --- | --- | --- | --- | --- | --- |
| 200 ms, ca59129 | 345 to 588 | 1,226 to 1,616 | 3,708 | 3,855 | 3,816 | all |
| 200 ms | 1,266 to 1,275 | 1,360 | 3,791 | all | all | all |
| 200 ms, linear for thin streams | 1,094 | 1,415 | | | | all |
| 44 ms | 0 to 2 | 173 to 231 | 3,230 | 3,887 | all | |
| **44 ms, linear (chosen)** | 0 | 20 to 60 | 3,046 | 3,584 | 3,728 | all |
| 20 ms, linear | 0 | 0 | 1,795 | 2,441 | 3,319 | all |
| 8 ms | 0 | 0 | 1,793 | 1,643 | 3,241 | all |
| 8 ms, linear | 0 | 0 | 305 | 1,753 | 2,587 | all |

The kernel keeps its delayed acknowledgements below the least timeout. At 44 ms they stay at their usual 40, so a healthy fleet sends no more packets, and a stock gRPC peer draws no needless
resends. Below that, a host that gets 50 requests a second would acknowledge most of them in packets of their own, and [packets are most of what a host costs](host-wake-ups.md). We did not measure that cost.
We chose to mend the losses that networks really have, for nothing.

## What is left

- **Every way losing 15% or more,** where the kernel keeps its 200 ms. [Newer kernels](bugs/packet-loss-refused-most-requests.md) now serve 15%. This is not beyond a safe design. Datagrams with the dispatcher's own resends would serve most of those requests, since a loss would then cost one request one resend.
  That is a second transport, with its own encryption and congestion control, and gRPC callers would still be on TCP. We did not build it.
- **Older kernels.** Before Linux 6.15 the socket option does nothing, and only a route can set the timeout. There this release refuses more at 5% than ca59129 did.
- **The simulator keeps 200 ms,** which is what Debian's kernels have, and its fault tests keep their strength. So the random seeds do not show this gain.
