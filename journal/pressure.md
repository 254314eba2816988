# A price on Tariff's own processor time

[Admission](admission.md) has since replaced this controller.

## The problem

250 hosts at 12,500 requests a second use about 4.4 cores. Held to three, two and one, ca59129 served about a fifth, a tenth and nothing. We expected
that [one failover with a budget](one-failover.md) would end that. It did not: 55, 17 and 4%, with a first, simple controller. Figures here are simulated
(`pressure/one_region.toml --machines one --squeeze`), and real runs agreed within about ten points.

Retries were not the cause. A fair scheduler gives each of 250 runnable hosts as much as the matcher, which needs half a core. So once the run queue fills, the
routers wait a whole round at each of four passes, and delay leaps from 10 to 150 ms within 150 ms. Nearly all of a host's cost is in waking, so
serving only baselines saved a sixth. The roofline for a baseline is its share of one write and one wake-up, plus the lane's timer: about 80 µs on the host, against 240.

## Options

| step | 3 cores | 2 | 1 |
| --- | --- | --- | --- |
| the least transit of an interval, as in CoDel, with a controller as in PIE | 55% | 17% | 4% |
| the mean transit; baselines packed onto few hosts; probes rationed | 85% | 52% | 9% |
| a low target after a collapse | 90% | 65% | 7% |
| a large proportional part, and a release that speeds up | 91% | 77% | 12% |
| plans reach idle hosts with their next beat | 99% | 82% | 36% |

- **The least transit misleads.** A process that reads a whole buffer at once always finds one fresh message. The least was 20 ms while the mean was 200.
- **One target cannot serve stalls and shortages.** Matchers that stand still nine tenths of the time cause 28 ms of transit, and shedding cures none of it. A starved
  machine is at its edge at 20 ms. So the target is high until a collapse has shown which case it is. The target after one is the usual transit plus 14 ms. Without the usual part, machines that are always
  slow shed for seconds. With 3.6 ms under a 60 ms deadline, one random seed refused 7,900 where 14 ms refuses 3,800.
- **Every late collapse followed a new plan.** We had spent three rounds on gains before we printed the versions beside the delays. Shedding moved the demand, the planner
  answered, and each version woke all 250 hosts at once, which took an eighth of a second of the only core.

## What each part gains by itself

Turned off alone at 30a623b; three seeds each. One core is worth 23% and two 45%.

| off | 2 cores | 1 core |
| --- | --- | --- |
| nothing | 81 to 89% | 34 to 35% |
| pressure | 13 to 15% | 1 to 2% |
| packing | 41 to 42% | 16% |
| lazy plans | 65 to 76% | 9 to 12% |
| the low target after a collapse | 50 to 53% | 22 to 25% |
| shedding in the library | 91 to 92% | 34 to 41% |

Shedding in the library gains nothing here, nor on 0.45 of a core (5 to 7% with it, 5 to 8% without). The simulator charges a gateway only a microsecond for each message, whatever its size.
We kept it for floods and large payloads, where a refusal costs a gateway as much as an answer. That case is not measured.

## What it costs

Where stalls or a tiny quota cause the delay, shedding refuses what might have been served. Over 64 random seeds with stalls and squeezes, 87,000 requests were refused under
pressure, and 65,000 with pressure off. Two thirds of the difference were two seeds on the 60 ms deadline. The 14 ms has since taken those from 22,300 to 14,000, against 8,500.

The first half second of a sudden shortage is mostly lost, because replies bring the news as late as the delay itself.

## Taking the integrator out

Everything above had a controller that added up its error. Random faults showed what that costs. After a link had been cut or lossy, its backlog arrived at once and wound
every gateway up, and they went on refusing for a second or two with nothing wrong. Gateways that saw the same delay also drifted apart, so one refused while another still bought depth.

The measure is the mean share served in ten simulated squeezes: three of `pressure/one_region`, and the rest on the small fleets of `scenarios/fleets`.

| design | mean served | note |
| --- | --- | --- |
| the integrator | 64% | 79, 74 and 30% on 3, 2 and 1 cores |
| the same, with a slope term, or wiped when the delay is gone | 73 to 76% | one more rule for each case |
| proportional only, with one target | 78% | but 57% on two cores: it finds the edge again and again |
| two levels, one for depth and one for refusals | 80 to 82% | |
| the higher of a proportional target and its mean over 0.7 s, and wary after a collapse (01f7163) | 83% | 95, 93 and 38% |

Real processes agreed. Three alternating runs on a quiet machine (under 0.1% stolen) served 93 to 96, 80 to 85 and 48 to 54% with the integrator, and 98 to 99.5, 96 to 97 and
56 to 60% without.

The gain is largest where gateways are many: `many_cells` on 0.05 cores a machine went from 18 to 71%. What we had wrong was that a queue needs a controller with memory to settle.
Depth is so much of the cost that a steep proportional rule takes it all within a few milliseconds of delay, and refusals need only begin where waiting longer is useless.

What is left in the hardest squeezes is the cost of idle links, about 0.03 cores a machine. We tried having one end of each link beat and the other answer while it is awake anyway.
One squeeze of `four_regions` went from 65 to 94%. Three fault tests then failed, at least one of them by chance, and we did not keep it.

## Shares

A tenant's values could have been scaled until its spend met its share, as in an auction with budgets. But then only the ratios of the scales matter, so a cell's price drifts with them,
and gateways lean by that price. Scaling each tenant's sum of values needs no feedback, but leaves a flood of baselines free. We built neither. A debt of lane time, paid by rank as pressure
is, bounds both depth and baselines and leaves prices alone. Its first form took a tenant for alone when the others spent nothing, which is just what a flood brings about. It now counts their requests.
