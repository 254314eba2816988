# Showing that gateways do not herd

## The problem

The claim is that no region's inflow overshoots by 5% when 4,000 gateways act on prices 5 s old. Our first runs with 4,000
gateways had peaks of 3 to 10%, and showed nothing, for two reasons. At that traffic chance alone gives a second's inflow a
deviation of 2.6%. And no gateway was stale: cutting it off from the control plane leaves it current, since versions ride
with the requests.

## Options

| to make prices old | |
| --- | --- |
| Isolate routers from the control plane | They learn from their neighbours at once. |
| Stop the planner for 5 s | The plan is then late once, and not always old. Delayed feedback, which makes a herd, is never tested. |
| A lab allocator that delays every plan and cell price by 5 s (chosen) | It runs in the simulator and on real processes, and the product has no branch for it. |

Against chance, the simulated run has ten times the hosts and traffic, which leaves 1.1%. One machine cannot carry that on real
processes, so there three seeds are averaged in windows of 2 s, which leaves 1.4%. A herd follows the change in demand, so it
survives averaging. `naive` is the control: the same measure gives it an overshoot of 62%.

## What we found

The overshoot is 2.4 to 3.7% with fresh or old plans, simulated or real. That is about what chance gives the highest of a
hundred windows. The planner solves routes from demand and not from the last inflow, so delay has no loop to upset.

An excess of another kind remains. When a cheap region's own users return, they come on top of the traffic that the others
still send it: 11% over the settled level for one second with fresh plans, and 34% with plans 5 s old. Nobody moved towards
that region, and no gateway on old information could know to move away. Its own prices absorb it: the real runs on old plans
scored 0.991 to 0.992.

The simulated run takes 30 s of processor time for each second. Nearly 40% of that is 24 matchers scanning their
thousands of gateway links at each pulse.
