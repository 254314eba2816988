# Demand, the solver and routing

## The problem

Regions differ in hardware, so it matters which requests travel, and not only how many. The planner needs demand in
a form that cells can add up, that says what a request would buy at any price on any class, and that a gateway can
act on in about 100 ns.

## Curves or samples

- **Weighted samples of requests.** Unbiased, and noisy.
- **Sums by segment** (chosen). Every request counts, and a segment's mean stands for its members.
- **Segments by best depth at the plan's prices.** Dropped on paper. Members of such a segment all agree near those
  prices, so their mean shows no response to price, and the segments would change meaning with every plan.

Both were fed to the same solver, and compared with a solution from every request. Twelve rounds of three seconds
at 5,000 requests a second (the benchmark is in 1d6462f):

| about 800 rows of | error of the class prices, root mean square |
| --- | --- |
| sums by segment | 1.4% |
| samples | 5.2% |

Because a segment does not depend on the plan, it also serves as the key of the routing shares, and one plan's
shares can be blended with the next one's.

How many requests arrive is kept apart from what they are like. The rate comes from each matcher's latest report and
restarts on a change that neither chance nor [a stall](herding.md#what-stalls-did-to-the-planner) explains. The mix fades over six seconds.

## The solver

The linear programme has thousands of variables, but its dual has one for each class in each region. A general LP
solver was not tried. Its answers are corners, which flip with noise, and the plan should stay put. The dual is
smoothed instead, with terms that mean something: a toll for leaving home, a pull towards the last plan, and a
charge for moving allowance. Newton's method then takes about 13 evaluations from the last plan's prices. The work
depends on segments and not on cells, so 300 cells cost little more than four.

## What routing is worth

Simulated, one seed each, at 7796ca1. Share of optimum, and the worst 3 s:

| scenario | serving at home | with the plan's routes |
| --- | --- | --- |
| `uneven` | 0.976, 0.940 | 0.994, 0.983 |
| `herding` | 0.971, 0.929 | 0.997, 0.985 |
| `region_loss` | 0.979, 0.951 | 0.993, 0.971 |

Settings, each changed alone at fb85723. `spill` is three small regions, one of them ramping to eight times its
load; `seven` is seven unlike regions under a fleet cap.

| change | `uneven` | sent abroad | `spill` | `seven` |
| --- | --- | --- | --- | --- |
| toll of 3%, plus 15% of the round trip's share | 0.9936 | 8% | 0.958 | 0.983 |
| a third of that toll | 0.9941 | 16% | 0.959 | 0.983 |
| twice that toll | 0.9924 | 6% | 0.952 | 0.981 |
| steps of 90% for 75% | 0.9935 | 8% | 0.957 | 0.982 |
| twice as soft | 0.9939 | 11% | 0.958 | 0.983 |
| depths capped by each class's allowance | 0.9932 | 9% | 0.957 | 0.983 |
| leave out segments under 0.15%, for 0.02% | 0.9926 | 8% | 0.940 | 0.977 |

The toll is now two thirds of the first row's: any less buys little, with much more traffic between regions.

The last row was the surprise. It was meant to make the solver cheaper, but the rare segments are the valuable ones,
and those left out followed their region's mean shares abroad. They now follow the nearest segment in worth per cost.

## Speed of reaction

When one region's traffic rose elevenfold in 0.2 s, most of the loss was the second or more that routes took to
follow: half a second to report, a quarter to share, and then several limited steps.

| `further/local_overload` | share of optimum | worst 3 s |
| --- | --- | --- |
| regular reports; a step adds at most 30% of a region's capacity (8778ae7) | 0.947 | 0.742 |
| early reports passed on at once; only a cold region is ramped | 0.959 | 0.839 |
| and 200 ms between solutions, for 450 (a3fe5c5) | 0.962 | 0.869 |

Letting each gateway spread its own surges was considered. It cannot tell when a plan has taken the surge into
account, and so would correct twice. It is used only while a region is lost and the plan does not know. That also
replaced a first idea, a full second solution for each possible loss, which has to guess whether the lost region's
users will turn up. A gateway can see whether they do.

## When values jump

Segments are in absolute worth per cost, which hid a herd. When every value rose eightfold, every request looked
like one of the plan's dearest and went to the region with the best hardware. Three regions of unlike hardware,
with two such jumps:

| | share of optimum | worst 3 s | least that a region spent of its budget |
| --- | --- | --- | --- |
| as above | 0.970 | 0.874 | 0.53 |
| curves fade fast once the mean level shifts (aa17898) | 0.976 | 0.903 | 0.48 |
| and gateways route by rank until a plan knows | 0.983 | 0.952 | 0.84 |

A faster planner could not cure it, because the harm is done in the first half second.

## Herding

On `herding` at four times its size, with 400 gateways, the cheap region's inflow rose from 2,968 to a settled 3,430
a second in one second. Its highest second was 4.5% above that, where chance alone gives a deviation of 1.7%. When
its own users came back, the highest second was 3.9% above the new level. A test does the same with 4,000 routers on
plans 5 s old.
