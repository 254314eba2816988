# What a fleet spends on itself

## The problem

On 12 cores, `many_sites` got 0.62 to 0.69 of the optimum and refused 5 to 6%, with no fault. The simulator gave it 0.996. Its ten sites used 2.8 cores with
next to no traffic. Real figures here are single runs of 11 to 19 s, on a virtual machine whose other cores were full. A wake-up there costs 110 to 200 µs, and
that wandered by a fifth between runs.

We expected beats. Counting the simulator's messages by kind did show 3,000 a second among the 20 coordinators, and 4,100 between gateways and matchers. But the
refusals came in bursts, and each burst began with a version. A plan had 87 KB, since it gave every segment of every region a share for every region. Each node sent
it over each link, about 1,500 copies in all, and etcd sent 140 more. The machine stalled, the counts of demand jumped, and that brought the next plan.

## What changed

| change | its own gain, simulated |
| --- | --- |
| Neighbouring segments with like shares have their mean. A run may misplace 0.1% of its region's lane time. | 87 KB to 24 KB; share 0.9957 to 0.9962 |
| A plan crosses other links than its first only before work, or once a beat shows that it is lacking. | with the above, a gateway's bytes of versions fell from 431 to 19 KB/s |
| Further signatures wait until a version has lasted a second. | not measured apart |
| Both ends state a period in their beats, and keep the longer. Cells beyond the deadline, and a pair of coordinators' second link, get long ones. | 4,120 to 3,280 beats a second between routers; 3,040 to 1,820 between coordinators |
| Coordinators share reports in the write of their beat. | 12 writes a second to a colleague became under 5 |
| Urgent reports go at once to the planner alone. | real: 302 to 194 wake-ups a second for a coordinator |
| Two coordinators that both hear the planner speak every 500 ms. | under 3 writes a second to a colleague |
| Over eight coordinators probe the store less often, and ten regions are solved at most every 400 ms. A watch that rests is not looked at early. | real: a coordinator's store thread wakes 36 times a second, from 74 |
| A matcher's beats go 128 at a time, and are rarer with over 250 gateways. | 2,000 gateways for one cell are all served |

The first five together took real runs to 0.86 and 0.87, with 0.8% refused. The machine was still full, and [longer turns](turns.md) gave the next step.

## Only in a wide fleet

5517eed0 did all this in every fleet. That moved every message of every simulated fault test, and six that pass narrowly turned red. Over other seeds we found no
loss: `FullRegion.SeldomRefusesAsItFills` refused 9 requests in 250 seeds before and 10 after. But a fleet of three regions saves next to nothing, and has its
versions sooner by every link. So the savings now begin above four regions or 64 gateways. That limit came from the red tests, and not from a measurement.
The price is two ways to behave, of which the fault tests cover the wide one far less.

So we simulated `seven_regions` with random faults, seeds 1 to 30, for 30 s on a quarter of its hosts and traffic. The later build has other changes too.

| | mean share | refused of 885,174 | late or lost | seeds over a limit on refusals |
| --- | --- | --- | --- | --- |
| 0.3.0 | 0.874 | 10,532 | 0 | 6, 11, 29 |
| with these changes | 0.870 | 10,364 | 0 | the same, and 22, by one refusal without a cause |

Beats first went 64 at a time. That also reached the naive rival, whose balancers have 100 gateways, and its herd then refused 4 to 16% instead of 22 to 33%. We do not know why.
With 128 its test passes again.

## What failed

| tried | result |
| --- | --- |
| A provisional baseline waits for its link's next write, for a pulse at most. 86% of requests send one. | Simulated, 9% off a gateway and 6% off a matcher. Real, nothing: a pulse is 3.3 ms from the request's arrival, and the baseline takes most of that. It also leaves a baseline exposed for longer. Not kept. |
| Runs that may misplace 0.5%. | 15 KB for 20, at the same share. Not kept, as little is gained. |
| Coordinators and the store at nice 10. | 0.886 against 0.869, within the noise. |
| A scheduler slice of 300 µs for every loop. | 0.76. |

Not built: rarer beats from standbys abroad. A dead region's standby would then seem well after its owner had missed a beat, and would draw the work.

## What is left

Over its whole 50 s, `many_sites` got 0.918 and 0.913, with 3.6 and 3.0 refused in a thousand, none late, and 779 and 764 µs a request. Twenty seconds of `herding` on 8 cores
got 0.936 with 319 refused, and 0.552 with 7,001 just before these changes, in one pair of runs. Its 100 gateways still take 430 µs a request.

With no traffic the ten sites still used 2.15 cores, before the coordinators' period of 500 ms: coordinators 0.65, the store 0.7, gateways 0.46 and matchers 0.3. Half a core
would allow about 3,500 wake-ups a second for 87 processes, and etcd alone has 4,800. Coordinators still all link to each other, and callers ping every gateway that they
list four times a second, near or far. Both grow with the square of the sites. The next step is a star round the planner, with five or seven voters.

Refusals still begin with versions, of which a surge brings two a second. Each is unpacked by 60 nodes at once, on one machine.
