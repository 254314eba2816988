# A step in the level of outcomes ended all depth

**Found by** an independent, model-run check of the fixes to learning.

**How it showed.** All outcomes fell by 2, just after some exploring. A true gain of 0.3 was stored as -1.2 to -1.7, and no request got depth for 40
s. A drift under a pin did the same after a planner's restart, and so did clicks whose reports stalled.

**Cause.** Outcomes were compared within spans that were cut only where the mix of depths turned. An earlier planner's receipts were scattered in
time, so no turn showed among them. A stall was awaited only twice as long as any delay so far.

**Fix.** Spans are also cut where the level turns, and outcomes from before that no longer count as enough exploring. Of an earlier planner's
receipts, only one stretch with a steady mix counts. A run of one outcome that used to come among others is awaited until it ends.

**Two bugs that this fix made,** both mended since. The figures are from the learner's tests.

- A gain that fell from 0.3 to -0.4 was learned as about -0.22 in three of six runs. Between two comparisons a change fits anywhere, and it was placed inside a span. One depth's outcomes on its two sides
  were then compared, and being equal they said that nothing had changed. A change now ends a span. 40 of 40 seeds are within 0.1.
- With delays of 8 s plus ten times the outcome, a restart took a gain of 0.3 to between 0.01 and 0.05. The delays themselves make the mix turn, so picking a stretch picked the small outcomes.
  Now no stretch counts if the outcomes that compare anything depend on their answers' time. The model in force stays, in 30 of 30 seeds. It costs an earlier planner's receipts where both the mix and the level turn.

**Tests.** `Level.*`, `SteadyReports.MayHaveClicksThatStall` and `SteadyReports.MayAllBeLateAnd*`.
