# Equal outcomes were believed too soon

**Found by** a model-run reading of the learner, and confirmed in its tests.

**How it showed.** With clicks 25 s behind zeros, a new fleet stored a gain of 0 after 10,000 zeros. So did a planner that restarted while the clicks' reports had stalled.

**Cause.** The wait for rare events ended after a number of outcomes, which a busy fleet reaches in five seconds. How late a report may be is a matter of time.

**Fix.** While most of the window is one run of equal reports that began under two hours ago, their number ends no wait. The model in force stays, and exploring goes on.
Two hours is how long the learner already expected batches to take. What hosts measure is never late, so it does not wait.

**Cost.** A fleet whose outcomes truly never differ keeps its stated gains for two hours after each start of a planner.

**What cannot be known.** No wait tells outcomes that never differ from others that are later still.

**Tests.** `SteadyReports.MayHaveNoClickAmongTheFirstTenThousand`, `SteadyReports.MayHaveClicksThatStallAcrossARestart` and `EqualReports.*`.
