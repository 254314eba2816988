# The last check of the record

An independent, model-run check took real processes at ee3c3617 through faults, and judged what callers and operators got back against [the four promises](../docs/guarantees.md).
It found no wrong answer, lost change, fallen version or overspend. It had 8 of 32 cores, and shared them with the whole CI. *Load* is the machine's load average.

## Random and scripted faults

Three products sent load through the library, the proxy and stock gRPC, while operators made changes. The checker shares no code with the project.
Of 273,000 requests through 207 faults, 44 had a late response, each beside a stall of the machine. No process crashed, and the highest spend in a second was 1.038.

| fleet | faults | load | outcome |
| --- | --- | --- | --- |
| separate roles | overlapping, with old and empty disks | 22–32 | No rule was broken. |
| the same, under a cap | the same | 46–61 | No rule was broken. |
| routers, under a cap; twice, once with traffic that stops and starts | the same | 10–22; 52–57 | No rule was broken. |
| routers, with a product at 50 ms | overlapping, of regions, machines and routers | 27–46 | No rule was broken. |
| separate roles | Four times, two of six coordinators miss changes. Then the others, the store, matchers and hosts restart, with old or empty folders and one old store disk. | 24–31 | All 15 changes were read back. **The checker failed it for refusals.** |
| routers | The same twice, but all store disks and three holders' folders go back, and the last holder is away for 10 s. | 24–27 | Changes failed until the holder returned, and all 8 that were acknowledged were kept. **The checker called seven lost.** |

In the first of those, refusals ended about 5 s after each restart, and the checker allows 2.5. That fits [a rebooted host's wait](host-claims.md), but was not traced. One costly request was also refused with no fault, on full cores.
In the second, the checker looks for changes in the history, which [a refill does not keep](../docs/store.md#a-store-that-is-behind). The policy itself had all eight.

## Scenarios

A referee that shares no code with the lab judged every run. These are all of the runs, in order for each scenario.

| scenario | stolen | load | share of the optimum | refused without a cause |
| --- | --- | --- | --- | --- |
| `steady` | 0.1% | 9–10 | 0.996 | 0 |
| `deep_cut` | 0.3% | 7–9 | 0.994 | 0 |
| `region_loss` | 14.8% | 20–35 | 0.898 | **1,442** of 480,000 |
| | 0.6% | 38–46 | 0.986 | **7** |
| | 0.5% | 36–38 | 0.990 | **1** |
| | 0.4% | 28–53 | 0.988 | 0 |
| `version_skew` | 15.1% | 31–35 | 0.954 | **442** of 350,000 |
| | 3.6% | 38–62 | 0.988 | **23** |
| | 0.4% | 33–36 | 0.995 | 0 |

Those refusals were all that the referee found broken. The eight in the middle runs of `region_loss` came within 1.3 s of a region's return. The lone one came beside a stall of 21 ms in its caller.
Full cores can explain them, since a region's processes all start or shake hands at once, but that is not shown.

Four later runs of `region_loss` used a086cffa and new seeds. Three ran at the same moment on ten cores each, and **refused 567 to 689 of 480,000**, at 0.966 to 0.972. We kept neither their records nor their stolen time.
The fourth repeated the first one's seed on 16 cores, beside a fleet of b2cc2684 on the other 16, with 4% stolen. Neither refused any.

## Fast fleets

These had routers, and hosts of 12 lanes at a mean of 9,000 to 12,000 requests a second each. The fleets of four hosts also had a small second region. The lab's own checker judged them. None lost a request, ranked wrongly or spent over 1.04.

| fleet | faults | stolen; load | requests | refused |
| --- | --- | --- | --- | --- |
| two regions of two hosts, 50 ms | Hosts and routers are killed and paused, the budget is halved, and a region dies and returns. | 0.1%; 7 | 1,391,000 | 0 |
| the same at 180 ms | the same | 2.9%; 7 | 1,392,000 | **43** without a cause, in the last half second, as a spell of stolen time began |
| the same | a squeeze to 0.8 cores with a router's death in it, and then stalling routers | 0.2%; 53–58 | 958,000 | 5,031, in two seconds of the squeeze, and within its limit |
| four hosts, and all callers on one router, 180 ms; three runs | hosts killed and paused; a flat load; a swinging load | 0.2%; 41–57 | 1,584,000 | 0 |
| four hosts, and two routers beside two matchers, 50 ms; three runs | the same three | 46–61%; 7–20 | 1,710,000 | **31 to 77%**, and 3,397 were late, besides 38,000 by their caller's stall |
| the same again | the same | under 0.5%; 60–62, with no idle core | 1,710,000 | **1.0 to 3.4%**, and 595 were late by their caller's stall |

## Reading the changes for a flood's first moments

- **A router could stop adjusting what it keeps.** After a leap of its own rate it ignored the matchers' loads for 0.6 s, and each further leap started that again. In the unit test's harness, one of two routers had all callers, whose rate went from 24 to 50 a millisecond and back every 0.75 s.
  After 10 s it still kept all of their requests, for the other 20 s of the run, where the code before 2249712d kept 5%. Periods of 0.2 s, 0.5 s, and 1 s or more did not do it.
  On real processes the same swing loaded the hosts evenly. Commit a086cffa mended it during this check: the router then keeps at most 8% in all 32 cases of that harness. No fleet of this check had that commit.
- `Flooded` takes the first job's age for the queue's, but jobs are ordered by deadline. So one young request with a short deadline can make a long, old queue count as dense. That was only read, and would only shorten the queue and delay baselines.
- A job whose baseline is held back now stays listed from one write to the next. Every way out of the queue unlists it before it is freed. No sanitizer ran in this check.

## The README

In a fresh clone, `make run` built and started a serving fleet. The example's request got `1600_medium` at a price of 0.069, where the README shows `3200_medium` at 0.043; the demo's load varies, and it had run for minutes.
After the cut it got `800_medium` at 0.187 and 0.202, as shown. The three commands for an HTTP service gave an answer at depth `full`.

## A changed test

`AMachineForCallersSendsAllOfItsRegionsLoadAndRunsNoNode` now expects three callers in place of two. That is right: the machine of four cores runs two, another region has one, and the third has no traffic. Its other expectations are unchanged, so it is as strict as before.
