# Five tests of silent nodes held on one seed only

These replacements are at commit a51e49ce, and were [taken out again](../withheld-majorities.md). The rates of 0.5.0, and the bugs that they show, stand.

Each passed on seed 1 of 0.5.0, and failed once unrelated changes had moved the timing. On other seeds, 0.5.0 fails them too.
Each now runs many seeds, with the same scenario, timing and thresholds. Each limit is the 99th percentile of what 0.5.0's rate gives.
All figures are simulated. "Now" is before the fix below, but for the second row.

| test | 0.5.0 misses | now | on every seed | over all seeds |
| --- | --- | --- | --- | --- |
| `*LeavesEachCellThatStartsAfterARestore*` | 23 of 96, and 16 refuse | 27, and 20 | allowances fit the cap; nothing is late; funded cells refuse nothing; the known bug shows | of 40, at most 16 are underfunded and 13 refuse |
| `*NotEvenBaselinesPassTheBudgetAfterARestoreThough*` | 57 of 288 | 116 before the fix, 48 after | spend fits the cap; after one restore the known bug shows (6 seeds) | of 24 with two restores, at most 10 underspend |
| `*ALaterCutOfAnUndividedBudgetIsMadeUpFor/BothForget` | 45 of 96, with 2,175 refusals | 44, with 2,251 | leases and spend fit the cap; nothing is late | of 24, at most 17 refuse, and at most 910 requests in all |
| `*ABaselineWhoseFinalAnswerNeverComes*` | 51 of 96 hold ten or fewer | 53 | some baselines are held, and each is answered within 171 ms | of 64, at most 43 hold ten or fewer; at least one does, which is the known bug |
| `*ThatClosesTheNearestRegionAsTheFirstStrikes*` | 67 of 96, with 105 requests outside the window | 62, with 100 | the checker passes; only europe's requests are refused, and within a deadline of the fault | of 48, at most 41 refuse outside the window, and at most 71 requests in all |

## One was also a regression

At 48 seeds, the second test's 13 against 19 looked like chance. At 288 it was not.

A new planner waits out a lease from the release of its claim. In 0.5.0, one of two coordinators released a version as it adopted it. A release now needs a
majority's saves, and comes a moment later. If no matcher was sending holdings, the planner noticed only at its next tick. That tenth of a second often
made restarted matchers miss a holding period, so they got their budget 0.5 s later.

`Tenure` now counts from the release itself. `SilentCell.TheOthersWaitNoLongerThanALease*` fails without that.

## What the other misses are

None of these is mended.

- **First and second test.** On some seeds the hosts first attach to a matcher from a partial list, and move to their own a few seconds later. Matchers that
  restart after the restore then get too little. In the second test they get nothing on about one seed in twelve.
- **Third test.** The cut strikes 3 s after the east's matchers restart. In two traced runs, the hosts were split between both matchers. When the last moved,
  at 22 to 24 s, the east had too little for its baselines for half a second. In another run, the first allowances after the cut were too small.
- **Fourth test.** About ten baselines are held at the pause, so chance decides on which side of ten a seed falls.
- **Fifth test.** Its window assumes that a baseline is back within 5 ms of the round trip, but one [can take about 20 ms](../../README.md#needless-refusals).
  Refused requests left up to 103 ms before the fault. On about one seed in twenty, one that left up to 8 ms after it is refused too; those were not traced.
