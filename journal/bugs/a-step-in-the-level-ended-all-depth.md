# A step in the level of outcomes ended all depth

**Found by** an independent, model-run check of the fixes to learning.

**How it showed.** All outcomes fell by 2, just after some exploring. A true gain of 0.3 was stored as -1.2 to -1.7, and no request got depth for 40
s. A drift under a pin did the same after a planner's restart, and so did clicks whose reports stalled.

**Cause.** Outcomes were compared within spans that were cut only where the mix of depths turned. An earlier planner's receipts were scattered in
time, so no turn showed among them. A stall was awaited only twice as long as any delay so far.

**Fix.** Spans are also cut where the level turns, and outcomes from before that no longer count as enough exploring. Of an earlier planner's
receipts, only one stretch with a steady mix counts. A run of one outcome that used to come among others is awaited until it ends. It costs this: a
gain that falls from 0.3 to -0.4 was learned as about -0.22 in three of six simulated runs, where all six had been within 0.1. A restart still spoils
the gain if all outcomes are late and the larger ones more so. Its error was 0.2 in two of three runs, and is now 0.27 to 0.29 in all three.

**Tests.** `Level.*` and `SteadyReports.MayHaveClicksThatStall`. `KnownBugOfLevel.*` and `KnownBugOfReports.*` are expected to fail.
