# The scripts of earlier checks, run again

Earlier outside checks left 324 scripts, each of which had shown a bug of some release on real processes. Few had run since [fixed frames](fixed-frames.md), [routers](routers.md),
[majorities](majorities.md) and [declared models](declaring-a-model.md) came. An independent, model-run check ran all of them at b2cc2684, and ran release 0.5.0 beside those that kept failing.

**None showed a lost change, a wrong answer or an overspend, and we found no regression.** Two showed bugs that were not listed, and that 0.5.0 has too.
Up to twelve scripts shared twelve cores with each other and with builds, so the check says little about speed.

## The counts

| outcome | scripts |
| --- | --- |
| Held as it is | 277 |
| Held once it had an earlier release (0.5.0, for five that ask for older ones), a Kubernetes server or four cores | 8 |
| Outdated by a break that the changelog states, and held once adapted | 16 |
| Failed on a loaded machine, and held on a later run with fewer neighbours | 11 |
| A listed bug or limit, which 0.5.0 shows too | 3 |
| A bug that was not listed | 2 |
| Could not be judged here | 7 |

- **The adapted ones.** Seven needed a model's declaration, three a `--name` for each host, and one a third coordinator. One relied on a host refusing an undeclared listwise model, which 0.5.0 already served whole.
  Four could no longer lose a version, until we put the coordinators' folders back together with the store.
- **The listed ones.** Two of four matchers pause together, a drain moves a nearly full cap, and a lost region keeps its floor.
- **Not judged.** Five need MLServer, and one needs release 0.3.0. A benchmark of a ranker with a baseline of 0.4 ms needs eight idle cores.
  On shared ones it missed its limits with both versions: at 4,500 requests a second it got 0.90 of the best lift with each, and 0.23 beside other scripts.

Six of the 277 held for a poor reason. Five passed because the host refused their undeclared model. With true declarations they are served, and rank rightly.
One passed because two coordinators can no longer make a second history. With three, and old folders, the fleet waits for an operator's choice, and the script cannot read the policy to finish.
We did not read all of the others for such reasons.

## The finds

**A drain with 8,000 connections makes plain calls late on a shared core.** Its [earlier fix](bugs/news-to-all-callers-stalls-the-gateway.md) sends GOAWAY to 48 connections a millisecond. That is about as fast as the thread can write,
so it hardly sleeps, and then waits for its core like any busy thread.

| | runs with a call over 10 ms late | the slowest, of 180 ms | processor time in the 200 ms after SIGTERM |
| --- | --- | --- | --- |
| 8,000 connections | 3 of 13 | 289 ms | 108 to 172 ms |
| the same with 0.5.0 | 2 of 5 | 199 ms | not measured |
| no idle connections | 0 of 6 | 174 ms | 5 to 8 ms |

We did not mend it. Every caller must hear within the half second after which the gateway refuses. Spreading the writes over most of that would only halve the thread's load, and gain nothing at the limit of 16,384 connections.

**A slow spell of 0.3 s moves a cap to the slower class.** The [probe](bugs/a-short-slow-spell-rested-the-fast-class.md) brings it back, and its test allows 5 s for that, but no list said so.
At 390 requests a second, five runs refused 5 to 400 requests after the spell, and five of 0.5.0 refused 0 to 732. A sixth, on cores that were 7% idle, refused 27% until it ended 37 s later.
The slow class then kept half of the budget, since the planner priced it above the fast one.

A lost region showed the like. With two thirds of the cores idle but for builds, 35% were refused, while the slow class kept a third of the budget.
We guessed that an overload holds the split in place. The simulator does not bear that out: in such fleets, near their limit, it recovers from both faults. Noise in the measured paces is the next guess, and is untraced.

**The upgrade's steps missed `--number any`.** They excused hosts with a `--number` from needing a `--name`, but a second host with `any` exits too, and the two flags exclude each other. The changelog now says so.

## A false alarm

Pausing two of four matchers refused 75 to 102 requests a pause, where 0.5.0 refused 34 to 73. But with any one role taken from 0.5.0 it was 34 to 73 too.
Over 80 simulated seeds, this version refused 335 in all and 0.5.0 refused 490. The script's pauses come at fixed times, and so probably meet the same phases in each run.

## Routers and mixed releases

The scripts know only separate roles of one release. So we ran some again behind a wrapper that changes what each role starts.

| fleet | scripts | held | the others |
| --- | --- | --- | --- |
| Each matcher is a router | 40, of leases, restores and clocks | 38 | The paused matchers, and the wait for an operator's choice. |
| One router is the gateway and the only matcher | 112, of callers, rankers, models and teams | 104 | The drain above. Seven could not be set up that way. |
| Hosts and gateways of 0.5.0 | 35, of leases and restores | 31 | The paused matchers, and one that was not adapted. Two refused on a loaded machine, and held on a later run. |
| Matchers of 0.5.0 too | 35, the same | 32 | The same first two. One refused on a loaded machine, and held on a later run. |

At 0b2d2c8b, 78 scripts of histories, restores and models ran once more, in their adapted form. 70 held, and one more once its external data was sealed. One waited for an operator's choice as before, and six lacked an earlier release or Kubernetes.
