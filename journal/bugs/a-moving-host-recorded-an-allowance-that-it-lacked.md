# A moving host recorded an allowance that it lacked

- **Found by** a simulated fault test.
- **How it showed.** The checker blamed seven refusals on hosts whose ledgers showed room. One showed 33.5 ms, where the meter had 5.5.
- **Cause.** Nothing accrues between two matchers. But a version that came meanwhile was recorded with the old allowance, and the fall could not be dated before that row.
- **Fix.** Such a row says 0, and the fall is dated from the end of the last sublease. A host that idles at one matcher still learns of a fall only with its next sublease.
- **Tests.** `Restart.ABudgetMovesWhileOneCoordinatorOfEachRegionIsDown`.
