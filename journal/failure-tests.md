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

The last row still cost about 500 refusals in that second: hosts had learned to multiply the estimate by a hundred, and thought that
nothing fitted once it was right. The gateway now bounds the baseline's cost from below too, to an eighth of the policy's, and none is refused.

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

A second review took three more.

- `Stalls.*` excused baselines that ran twice on one host, and asked for 0.85 of the optimum. Both hid
  [real faults](silence.md#stalls-that-passed-for-silence). It now excuses nothing, and asks for 0.9.
- `SecondFault.ThatCloses*` had been narrowed to requests sent after the fault. Five earlier ones are refused, sent 36 to 71 ms
  before it and already on their way to the region that stops. The oldest would have had to leave for the third region 6 ms after
  the fault, which is under one pulse. The youngest three could be saved by copies to two regions at once, which we did not build.
  The test now runs the checker, and allows refusals only from that origin in those 80 ms.
- `test_one_bad_ranker*` first asked for the deepest depth from callers without pause on one lane. That form still fails 3 times
  in 44, and nothing promises depth on a full lane. The paced form is right, but its 60 tries could hide a stuck price. It needed
  at most 3 in 12 runs, and now has 20.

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

## What random faults broke next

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

## A second thousand seeds

More random runs showed two faults that one event is enough for, both now mended:

- Under a cap, a cell whose hosts had just restarted counted as neither dark nor working. The planner took its allowance from 0.34
  to 0.11 during their 0.4 s wait (`short_deadline` 20457).
- Slow hosts under a long deadline [lived on their slack](meters.md): 1.017 of the budget over ten seconds (`long_deadline` 21365).

They did not move the rate. At a1d0a26, 41 of the 50 seeds above still fail. So do **51 of the new seeds 30000 to 31007**, on the same
fleets, with the random faults and the limits on clients' refusals unchanged.

| figure | runs of 1,008 that broke it |
| --- | --- |
| any late or lost response, lost change, fallen version or overspend | 0 |
| `refused_without_cause` | 25 |
| `refused_by_worst_fault` | 22 |
| `goodput` | 11 |
| `optional_share_while_refusing` | 5 |
| `optional_work_called_baseline` | 1 |
| any | 51, of which 28 in `local_overload`, `short_deadline` and `one_region` |

We ran each again without its budget changes, and without its faults of the control plane and the store. The first row rests on
that, and the rest mostly on reading. Removing an event also reshuffles a run, so a pass is only a hint where refusals are few.

| runs | what we saw | seeds |
| --- | --- | --- |
| 16 | They pass without their budget changes; 12 are `local_overload`. | 30257 30281 30329 30353 30383 30425 30449 30497 30509 30629 30697 30857 30881 30929 30964 30971 |
| 11 | After overlapping faults, the regions that refused ran little but baselines. | 30304 30344 30503 30555 30574 30619 30638 30696 30846 30867 30871 |
| 8 | The deadline is 60 ms, and one region is 45 to 50 ms from the others. Seven have under 45 refusals. | 30057 30105 30225 30285 30357 30705 30849 30981 |
| 7 | No host ran for seconds, after restarts, apparently waiting for the store. Three pass without the control plane's own faults; the rest have faults of every role, which may take it too. | 30145 30151 30211 30288 30301 30451 30540 |
| 5 | Links to hosts or routers lost 5 to 30% of their packets. Refusals are then excused, but 7 to 84% of the spend was optional. | 30307 30523 30640 30784 31000 |
| 2 | A later fault struck requests that were already abroad: 10 and 27 refusals. | 30732 30937 |
| 2 | Not known. | 30367 30779 |

We have not shown that no system could pass these. For two kinds, passing would risk the budgets:

- In 30288 one matcher of each cell restarts at 4.2 s while the other is paused until 12.65 s, and 21,216 requests are refused. The
  last was sent at 12.61 s. Serving sooner means [feeding hosts whose allowance may be lent](#restarted-matchers-and-hosts-that-stayed-up).
- When half of every role dies under a fleet cap of 0.4, the survivors spend 5.2 lanes of the 13.4 spent before, and 26 requests are
  refused after the first second. The rest lies with silent hosts and a silent matcher, which might be serving behind a cut.

That second case is one of 5 that failed among 300 short runs with a single fault each, under caps of 0.4 to 1. The other four broke
only the 0.01% limit, with 9 to 128 refusals within a second of the fault, all on the 60 ms deadline.

### What the looser rules let through

Of the 957 that pass, 132 refused anything. We ran those again with four of the checker's rules switched off, and **63 failed**.

| rule that the Python reference lacks | of the 63, fail with only this one off |
| --- | --- |
| refusals while no way is left, and in the second after | 43 |
| refusals under partial packet loss | 11 |
| overload in part of a second | 6 |
| restarted hosts that wait for the store are no capacity | 1 |

This is our checker made stricter, not the reference, which cannot read these faults and has no limit of 0.01%. We did not switch off
the longer wait for a change under overlapping faults.

## Tracing the refusals

We then followed refused requests of those seeds message by message. That found [far room](silence.md#room-that-is-far-away) going unused.
Scenarios judged by the Python reference found [TCP](long-links.md), and a restarted host's wait of 0.4 s, which outlasted the second in which
refusals are excused. The wait pays for work that the host's predecessor may have run ahead of its pace. Its two matchers know when they last sent
any, and now say so. The rest come to four kinds, which we did not mend.

### Requests with no time for a second way

With a deadline of 60 ms and the only hosts 45 ms away, a request has 12 ms to spare. A pause or a stall of 13 ms on its way ends it, and the
sender cannot hear of that before the round trip is over. Only a copy sent at the start, over other gateways and matchers, survives.
We [tried that](silence.md#requests-with-one-chance), and it lost. The same holds for a second fault that
strikes a retry (`uneven` 30937).

### A restarted matcher, without its partner or the store

Five of the seven seeds in which no host served are this: they pass if a matcher trusts whatever version it is given. In a sixth, no router had any
version. The hosts have stayed up, and a gateway and a restarted matcher reach them. But for a
while before, the hosts heard from neither matcher. Take two histories:

1. Both matchers were down in that while, and the store is down now.
2. Both were up, but cut off from these hosts and this gateway. They reported the hosts silent and promised not to feed them, and the planner lent their
   allowance to others, who are spending it. Then one matcher restarted, on this side of a cut.

The nodes that can talk have the same memories in both. Serving is right in the first and overspends in the second. So a system must wait here, or never
lend the allowance of a cell whose hosts are all silent, or let loans lapse without the control plane. Under a cap, the last two cost budget after
more common faults. The matcher's disk cannot tell the histories apart either, since it may be old. A coordinator or gateway that stayed up cannot, since it
may have been cut off too. Our checker still counts these refusals. [Witnesses](witnesses.md) later showed a fourth way.

### Every link to the hosts loses packets

At 30% loss, TCP resends after 200 ms at the soonest, which is past the deadline. The checker then finds optional work beside steady refusals. But the lanes
are nearly idle, so no request waits for that work: on three seeds 814, 827 and 883 were refused, and with every model disabled 814, 821 and 864.
Cutting depth would satisfy the figure and help nobody.

### Most of the routers at once

A fault that takes a share `f` of each kind, rounded up, leaves one of `n` only if `n` is at least `1 / (1 - f)`. So two gateways and two matchers survive a half, and
0.6 takes every router there is. A third of each would survive two thirds, and no number survives every share. We kept two. Each further matcher is another that must
confirm before an allowance is lent, and must vouch before a host rejoins without the store. Where only one region is struck, the others serve its users.

## A third thousand seeds

At 891fcd4, **49 of the new seeds 40000 to 41007** fail, against 51 of the last thousand. The fleets, the random faults and the checker are the same. So the mending
since, of allowances and of the request path, did not move this rate. It shows in single faults, stalls and real networks, while nearly all of these runs pile several faults up.

| figure | runs of 1,008 that broke it |
| --- | --- |
| any late or lost response, lost change, fallen version or overspend | 0 |
| `refused_by_worst_fault` | 27 |
| `refused_without_cause` | 26 |
| `goodput` | 5 |
| `optional_share_while_refusing` | 1 |
| any | 49, of which 27 in `local_overload`, `short_deadline` and `one_region` |

We ran each again with matchers that trust any version, without caps and budget changes, without partial packet loss, and, if it had few refusals, without stalls.
The first three rows rest on that. None passed for want of packet loss alone. The others rest on reading their faults and refusals. Any change reshuffles a run, so a pass
is only a hint where refusals are few, as in six of the first row's.

| runs | cause | seeds |
| --- | --- | --- |
| 15 | They pass without caps. | 40021 40097 40133 40324 40483 40575 40596 40681 40707 40805 40809 40877 40925 40973 40997 |
| 10 | They pass if [a restarted matcher](#a-restarted-matcher-without-its-partner-or-the-store) does not wait. Each refuses over 1,800. | 40272 40332 40586 40627 40651 40687 40812 40867 40899 40952 |
| 3 | They pass without stalls. The deadline is 60 ms. | 40329 40641 40689 |
| 9 | A fault struck requests with no time for another way: 7 to 48 refusals. | 40010 40042 40113 40293 40473 40715 40778 40878 40918 |
| 6 | No host ran for over a second after restarts, apparently waiting for the store. | 40017 40168 40360 40495 40540 40759 |
| 6 | The regions in reach ran little but baselines, with or without caps. | 40030 40061 40161 40221 40341 40881 |

The second and fifth rows are the worst that is left, since the whole fleet can stand idle. They are this common because a fault of a share of every role also takes each
region's only store member.

Of the 959 that pass, 138 refused anything, and **74 fail** with the four [looser rules](#what-the-looser-rules-let-through) off. With one off at a time, 53 need the rule for no way left,
13 the one for packet loss, 5 the one for brief overloads and 2 the one for restarted hosts.

## A fourth thousand seeds

At 389e121, **42 of the new seeds 50000 to 51007** fail, against 49 of the last thousand. That is within chance. The fleets, the random faults and the checker are the same.
[Witnesses](witnesses.md) mended most of the worst kind of the last thousand, and [crews](crews.md) and [deep cuts](deep-cuts.md) mended quality and goodput under caps.

| figure | runs of 1,008 that broke it |
| --- | --- |
| any late or lost response, lost change, fallen version or overspend | 0 |
| `refused_by_worst_fault` | 27 |
| `refused_without_cause` | 17 |
| `goodput` | 7 |
| `optional_share_while_refusing` | 3 |

We ran each again without its budget changes, and sorted the rest by their unexcused refusals. We did not trace these seeds, nor count again how many others pass only by the looser rules.

| runs | | seeds |
| --- | --- | --- |
| 11 | [pass without budget changes](refusals-around-budgets.md#thirteen-random-fault-seeds) | 50043 50140 50199 50254 50417 50477 50519 50631 50925 50973 51005 |
| 18 | up to 76 | 50042 50061 50085 50091 50141 50195 50301 50332 50351 50392 50411 50481 50590 50627 50695 50748 50837 50966 |
| 11 | 109 to 9,143 | 50272 50319 50347 50377 50503 50596 50703 50704 50719 50771 50916 |
| 2 | goodput | 50359 50489 |

### The eleven with most refusals

We later dropped each seed's events for as long as two fifths of its refusals remained, which left two to five. We also ran each seed with hosts, and with matchers, that trust any version.
The first two rows rest on that, and the rest on reading who was struck and what the lanes ran. In all but 50503, 50347 and 50719, the store had lost its quorum.

| seeds | cause | why serving would not be safe |
| --- | --- | --- |
| 50272 50319 50596 50704 | Hosts restarted, and one of their matchers restarted before it had heard from them. They pass if hosts trust any version. | That matcher's predecessor [may have given them a newer version](witnesses.md#what-still-waits), and nobody who runs would know. |
| 50703 | A matcher restarted, with its partner and one coordinator cut off, and the other restarted. It passes if matchers trust any version. | No witness is left to say whether the hosts' allowance was lent. |
| 50503 | All routers restarted while both coordinators were cut off. | No node in reach has a whole state: hosts keep only a slice. |
| 50347 50719 50771 50916 | Hosts fell silent along with a matcher, or without the store. The others ran little but baselines, and refused at their limits. | Their allowance [cannot be lent](lending.md#what-cannot-be-lent): they may be serving behind a cut. |
| 50377 | One matcher and gateway of a region were paused, and the others cut off for 0.7 s. Refusals went on for half a second after that. | Not a matter of safety. The links probably waited for TCP to resend. |

We mended none. The commonest cause of idle fleets needs a matcher to tell someone before it passes a version on. Then it could not pass one on alone, and the loss of half of the
machines would hold up every change.

## Other scenarios, on separate machines

A check that shared no work with the fixes wrote four scenarios of 180 to 250 hosts, each with eight to eleven faults and changes. We ran them at 389e121, each on three
virtual machines of 4 cores, and two of them again on another seed. No response of 1.7 million was late or lost, and nothing was lost, reverted or overspent. Two of the six runs refused without cause.

| refused | what we found |
| --- | --- |
| 435 | A region was killed again 1.2 s after its store member had restarted with an empty disk. The store then stored nothing for 9 s, so the restarted region stood idle through a surge. The other seed refused none. That stall has since been reproduced and [mended](store-guard.md#removing-first-where-a-seat-can-be-spared). |
| 570 | Under a tight cap, hosts were cut off in one region and slowed in another, on a machine where a request cost a host 230 µs. The same programs refused none on one faster machine, twice, nor in the simulator. |

## A fifth thousand seeds

Of the new seeds 52000 to 53007, 38 fail at 946c002 and 42 at 6cdb483. Seven were mended, and 52419, 52479 and 52853 newly fail. Both commits refuse about 260,000 of 44 million requests, most of them in
overload. We did not trace these seeds:

52064 52097 52111 52119 52123 52135 52181 52202 52216 52240 52255 52289 52307 52325 52365 52385 52389 52419 52423 52428 52453 52479 52493 52505 52506 52540 52545 52627 52629 52710 52737 52749 52801 52852 52853 52885 52903 52909

## Real runs on machines that were not quiet

We began the public scenarios at 946c002, four at once, while the hypervisor took a third of the machine's time. All twelve runs that we read broke the checker, with thousands refused and up to 13,000 late, and we
stopped. One flagged lost changes, because its reading back timed out. Side by side at a half stolen, both commits gave `steady` a share of 0.6 to 0.7.

On another machine we ran eight scenarios, six at once, by turns with 6cdb483. One set of each commit was lost as the machine stalled: the older one's collapsed, and the newer one's did not finish. In the other two, nothing was late,
and the referee agreed with our checker.

| refused without overload | 6cdb483 | 946c002 |
| --- | --- | --- |
| `region_loss` | 225, 684 | 399, 173 |
| `herding` | 0, 0 | 24, 3 |
| the five others | 0 | 0 |

Two at once on a quiet machine, those two scenarios then refused nothing on three new seeds each.
