# A region's ten-second mean passes 1.01 beside stranded allowance (mended in part; no fix is possible for the rest)

All figures are simulated.

- **Found by** the project's own random faults.
- **How it showed.** 1.029, when half of a region with a divided budget dies and its neighbour takes the baselines, and 1.014 in seed 70991. No second passes 1.05.
- **Cause.** Hosts that are lost with their matchers cannot be told from ones that are cut off and still spend, so their allowance cannot be given to others. The neighbour's baselines
  then run at its hard limit, which is 1.046. Ten seconds pass 1.01 with the depth that is bought after that spell, or with the depth that was bought before it.

## Depth that is bought afterwards: mended

A host's token bucket forgave all but 40 ms of what baselines had overdrawn, and depth then spent that again. Under a divided budget it now keeps 360 ms, which is all that
ten seconds can hold beyond 1.01. No baseline waits for that debt.

| the neighbour's mean, on four seeds | before | after |
| --- | --- | --- |
| ten seconds from the start of a stranding of 5 s | 1.016 to 1.017 | 0.995 to 1.001 |
| the worst ten seconds, with four strandings of 2 s, a second apart | 1.014 to 1.022 | 1.008 to 1.010 |

- **Tried first.** Counting the whole debt as backlog. A host that seems busy gets no baselines either, so a slow class on trial stayed unmeasured, and `SlowClass.*` failed with 104 refusals.
  That is not proven to be more than chance: of 48 seeds, one or two refuse so with every design, the old one too. The matcher now sees no deeper debt than it did.
- **Cost.** Under a divided budget, depth returns later after an overload of over a second: by 0.6 s after one of ten seconds, where baselines then take half of the budget.
  That run of 24 s lost 5 points of its share of the optimum. Undivided budgets are as they were.
- **It came back with leases,** at 1.021. A host kept the debt only under a cap of its own, and the neighbour that takes the baselines need have none. Any cap in the fleet now counts.
- **Test.** `Crowding.DepthRepays*`.

## Depth that was bought before: open

Take two runs that are the same until some second. In one nothing happens, and the region should spend its budget. In the other its baselines then need 1.046 of it for five seconds.
A design does the same in both until that second. So if it refuses no baseline under the hard limit, the ten seconds that end with the spell average 1.023.

To hold 1.01 against a spell of 9 s, it would have to spend under 0.69 of the budget in every second of every run. Against one of 10 s nothing helps. The only other way is to
refuse 3.5% more of the baselines, in every overload under a divided budget, since a host cannot tell this from one. We keep the promise about baselines.

That other way was tried, with every host's hard limit at 1.01. The test below then kept its mean, but five of the nine tests of deep cuts and crowding failed.
At least three broke the promise about baselines, and one of those refused 197 requests where it had refused none. It was undone.

Seed 70991 is of this kind: five seconds at 0.99, and then five at 1.04 in which depth runs only in the first. It has 1.015 now.

**Test,** expected to fail: `KnownBug.ARegionBesideStrandedAllowancePassesItsTenSecondMean`.
