# A first fit can lack late clicks (open)

**Found by** a model-run sweep of seeds over the learner's tests.

**How it showed.** Zeros came after 8 s, and clicks after 8 to 38 s. In 3 of 30 seeds a new fleet stored a gain of 0.04 to 0.07 within 5 s of the first report, where the policy said 0.1 and the truth was 0.3.
It was mended once the first answers were complete, 30 to 34 s later.

**Cause.** By reading: the longest delay so far is all that bounds those to come. Its estimate leaves out a few stragglers, which with few clicks can exceed the watermark's margin.

**Fix.** None was tried. A wider margin would delay every first model, and waiting until delays are seen to end would hold back every first batch.

**Tests.** `KnownBugOfReports.*` is expected to fail.
