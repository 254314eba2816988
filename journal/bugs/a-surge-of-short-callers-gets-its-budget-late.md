# A surge of short callers gets its budget late (open)

**Found by** an independent, model-run check of the fixes for short callers and floods.

**How it showed.** Under a divided budget and a policy of 300 ms, callers that gave 46 ms started in a far region. 88 to 100 of about 410 were
refused on real processes, against 44 to 60 at b57db19.

**Cause.** A refused request with so little time leaves the planner's demand unless a host is overdrawn at that moment, so the allowance climbs in
steps.

**Fix.** None was tried. That rule stays: without it, a flood with no time to run takes a far region's budget for as long as it lasts, and 84% of its
users are refused.

**Tests.** `KnownBug.ARegionWhoseShortCallersSurge*` is expected to fail. Short callers must get over 0.7 of the patient ones' lanes, and the bug counts as fixed at 0.95.
That target was 0.85, which unrelated changes of timing crossed both ways: they have moved the figure between 0.73 and 0.855. At 08a4777b, six sets of six seeds gave 0.77 to 0.93 in the simulator, and the test's own gave 0.853.
