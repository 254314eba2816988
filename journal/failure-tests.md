# What the failure tests found

## The problem

The public scenarios passed, but they have one fault at a time and none of them extreme. We read the request path
looking for states that it could not leave, wrote a short simulated script for each known kind of failure
(`tests/failures/`), and ran random overlapping faults on small fleets. All figures here are simulated.

## Estimates that prevented their own correction

A baseline that is thought not to fit is never run, so nothing ever shows that it would.

| fault, on six hosts | before | now |
| --- | --- | --- |
| one host at a hundredth of its speed for 6 s | no answer from it ever again | its full share within 3 s |
| all hosts, for 5 s | every request refused from then on | none refused 3 s later |
| the model overstates the baseline's cost a hundredfold | every request refused | none |
| it understates it a hundredfold, and is then mended | every request refused from then on | none refused 1 s later |

We considered sending a probe to a host that is thought too slow, which gives up one real request each time. Instead the
host forgets a slow pace that nothing has confirmed for 0.4 s. Its next batch is then sized for a healthy host, comes
back early with the truth, and the request is handed back in time. The gateway caps the model's baseline cost.

That left hosts on which a baseline only just fits (a tenth of the speed, a 60 ms deadline): about one refusal a run,
with other hosts idle. A wider margin for ailing hosts did not end them. Sending a baseline to a second host once it has
used a third of its time did. The check rides on the host's pulses, so a healthy fleet pays nothing.

## A gain learner that forgot everything

With a threefold overestimate it reported 0.5, not 0.33, and 1.0 after an idle second. The prior holds the fit a little
short of the answers. With a ranker of little noise that gap passed for a contradiction at each update, which dropped the
memory. Taking the prior's pull out of the test raised `bad_estimates` from 0.984 to 0.992.

A scorer whose gain is *under*stated until nobody buys it seemed to take a minute to come right, and its test was given a
minute. That was a wrong guess. Read each second, the ratio came right in 13 s, and then swung between 0.57 and 0.96 of the
truth for good: the memory was dropped about every 5 s, and a scorer with few answers fell back towards 1 each time. Now the
last fit becomes the prior, and fades to 1 over 30 s. The ratio settles at 1.00, and `bad_estimates` went from 0.992,
0.993 and 0.992 to 0.995 on seeds 1 to 3. The test asks for the correction at 15 s again, and each second up to 30 s.

## A broken model drew traffic

A host whose models failed, but whose baseline worked, finished early, looked idle, and got 293 requests where its share
was 200. Benching it would bench every host when a bad model is rolled out. Charging the failed work as backlog would
raise the price of the depths that still work. So the host withdraws that scorer alone, and tells its matcher. With the
large model broken on one host of six, 9 requests fail in 4 s and the cell keeps 0.96 of its lift.

## Last attempts

When home has no hosts, a request has time for one silent attempt abroad and no more.

| change | effect |
| --- | --- |
| A silence abroad calls the roll of all regions abroad, since the cut may be the gateway's own. | with the next, 116 refusals fell to 27 in one seed, and 62 to 15 in another |
| The gateway tells the client library that a request is struggling, and it hedges at once. | 9 to 7 in the seed that prompted it; 10 *rose* to 30 in a region close to overload |
| A last attempt on an idle link goes to both of the cell's matchers. | those 7 to within the limit |

We did not try sending every last attempt twice, because of that rise.

## A gateway that could not see the room abroad

The library took `over_hard_limit` as the fleet's word. From a gateway that is cut off from other regions, it is only one
region's. Retrying every such refusal would double the gateways' load in a real overload. So the gateway marks its refusal
when it misses a region that the plan counts on, and only that gets one more try. With one of two gateways cut off for 4 s
in a region at twice its capacity, 294 refusals fell to 3. That region's ten-second spend is still 1.012 of its budget (1.017
before), because the cut-off gateway's baselines use the slack.

## Tests that had been loosened

Three tests had been changed after they failed, and a review made them strict again. The threefold error is above.
`CutOffAdded*` had excused refusals, and passes without since hosts return in steps. `NothingDrifts*` had compared only the
first and last 100 s; it now checks all of the half hour, and runs the checker.

## The checker's own errors

- It assumed cells of 100 hosts, so with any other size it drew other victims than the run had. The size is now part of
  the scenario.
- It excused refusals with no gateway or host left only in a fault's first second, or in whole seconds.

## What random faults broke at first

Seeds 1000 to 2007 ran 84 each on `steady`, `uneven`, `version_skew`, the seven further scenarios, and the first two with
small cells (`--duration 30 --hosts 0.4 --traffic 0.4 --no-scoring`). The first 504 ran at 76f49e9, the rest at 3d4c6d4.

| figure | runs of 1,008 that broke it |
| --- | --- |
| any late or lost response, lost change, fallen version or overspend | 0 |
| `refused_by_worst_fault` | 55 |
| `refused_without_cause` | 45 |
| `goodput` | 10 |
| `optional_share_while_refusing` | 3 |
| `answers_not_covered_by_grants`, `optional_work_called_baseline` | 1 each |
| any | 87, of which 55 in `local_overload`, `short_deadline` and `one_region` |

After later changes to the planner, the hosts and the library, 75 of those 87 still fail. So do 13 of 120 new seeds (5000
to 5119), so the rate has not fallen. We sorted the 75 by their main cause, by reading each one's faults, its refusals, and
what each region's lanes ran meanwhile. We did not prove each cause by removing it.

| runs | cause | kind |
| --- | --- | --- |
| 30 | The regions in reach ran little but baselines. Overload lasted part of a second, or budget lay with silent or restarted hosts, which the checker counts as capacity. | no room within the allowances |
| 14 | A fault struck requests with no time for another try, nearly always a second fault: 6 to 70 refusals. | limit of the design |
| 12 | Restarted or excluded nodes waited for the store or the planner. | limit of the design |
| 11 | Overlapping cuts and pauses left no path, or only one that was too long, or hosts worked on while cut off. | the checker's blind spot |
| 7 | The only region with room was 45 to 50 ms away on a 60 ms deadline, and the hops' margins took the rest. | limit of the design |
| 1 | A cell took just over a second to serve again after all its hosts had been cut off (`one_region`, seed 1680). | fault, not mended |

One of the 30 also has an answer sooner than the checker allows, from a host that was sped up and cut off inwards in the same
instant. We left the checker's limits alone.

## What random faults still break

Since then came the changes in [silence.md](silence.md#stalls-that-passed-for-silence), faster lending of
[allowances](allowances.md), and a checker that [follows ways](checker.md#ways-rather-than-hosts). We did not separate their
effects. The random faults are as they were.

Seeds 20000 to 21007 had not been run before. Each ran on the fleet whose place in this list is the seed modulo 12: `steady`,
`uneven`, `version_skew`, `bursts`, `lanes`, `local_overload`, `long_deadline`, `one_region`, `seven_regions`,
`short_deadline`, `steady` with cells of 5, `uneven` with cells of 8. The code was cf0e1e8 with the change of a77fa7e.

| figure | runs of 1,008 that broke it |
| --- | --- |
| any late or lost response, lost change, fallen version or overspend | 0 |
| `refused_by_worst_fault` | 30 |
| `refused_without_cause` | 23 |
| `goodput` | 10 |
| `optional_share_while_refusing`, `optional_work_called_baseline` | 1 each |
| any | 50, of which 39 in `local_overload`, `short_deadline` and `one_region` |

Five more pass only by the new rule for brief overloads. We did not count those that pass by the other new rules. The Python
reference, which knows neither random victims nor one-way cuts and has no limit of 0.01%, finds refusals or goodput broken in
32 of the 50.

We sorted the 50 by their refusals and by what each region's lanes ran meanwhile. We did not prove each cause by removing it.

| runs | what we saw | example |
| --- | --- | --- |
| 22 | The regions that refused ran only baselines: no room within the allowances, though the caps had some. | `local_overload` 20357, `one_region` 20827 |
| 12 | On a 60 ms deadline, a fault or a stall struck requests with no time for another way. Most are under 35 refusals. | `short_deadline` 20349 |
| 7 | No host ran anything for seconds. Both matchers had restarted and waited for the store, or returning hosts waited for an allowance. | `steady` 20580, `one_region` 20851 |
| 5 | Some region ran optional work while others refused. We did not find out whether it was in reach. | `version_skew` 20390 |
| 3 | A fault struck requests that were already abroad: 9 to 20 refusals. | `steady` 20040 |
| 1 | Hosts ran too many baselines that no answer needed, probably second copies. Nothing was refused. | `lanes` 20476 |

At 533ddb9, after more changes to allowances, 41 of those 50 still fail. The other 958 were not run again.

### Restarted matchers and hosts that stayed up

Hosts that never lost their version could be fed by a matcher that has. But a silent host's allowance is lent out once both
its matchers have stopped feeding it, and a matcher that has forgotten this could feed it again. Asking all of the cell's
hosts for their versions fails if all were silent. A host could prove that it was never out of touch, if each of its dials
had been refused rather than lost, but that helps only when processes die and machines do not. We built neither.
