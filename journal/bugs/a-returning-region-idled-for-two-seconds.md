# A region that returned idled for two seconds

**Found by** the outside referee, on six products with real processes.

**How it showed.** The region's processes were started at 68.0 s, and got work from 70.25 s, or 70.5 s in another run. The worst 3 s got 0.871 of the optimum. In the simulator work came from 68.75 s.

**Cause.** Three waits followed each other.

| wait | why | length |
| --- | --- | --- |
| The last host started late. | Starts are [spread](a-restart-takes-the-survivors-cores.md) over 1.5 s if a node has waited for a processor at all, though 5 of 12 were idle. | 1 to 1.4 s |
| The matcher waited for its hosts to gather. | It wanted nine tenths of them usable, and a host without a baseline never is. | 0.53 s, simulated |
| The planner did not know that it served. | It said so in its next regular report. | up to 0.75 s, by reasoning |

We first blamed the lab and the kernel for the late starts. The processes' wait channels showed that they slept.

**Fix.** A pause passes faster as far as over a quarter of the processors are idle. Hosts that only take handoffs count as gathered. A matcher reports as soon as it serves.
In the next real run, work came from 68.9 s. That run refused 2 requests of a 40 ms product at 68.8 s and 2 at 69.4 s, when every hop was slow. The two runs before it refused none at the return, so the quicker starts may have a price.

**Test.** `Handoffs.ResumeSoonInARegionThatReturns` for the second wait, and `Stagger.*` for the rule of the first. Only real runs show the third.
