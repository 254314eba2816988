# Making up for a missed cut refused a small region's baselines

- **Found by** an independent, model-run check of caps on real processes. A small region refused 25 to 46% while a large one served depth, though the baselines needed under half of what was left.
- **Cause.** Every matcher was told to withhold the same part of its lease, and only the sum of their needs was protected.
- **Fix.** What is left is divided by lease, and no matcher gets less than its own need with headroom.
- **Cost.** None was measured.
- **Test.** `MissedCut.IsNotMadeUpForFromASmallRegionsBaselines`.
