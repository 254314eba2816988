# A slow class was probed with shares too thin to run anything

All figures are simulated.

- **Found by** the fault tests, when they first ran without cells.
- **How it showed.** A class that was still ten times slower won the whole budget back, and up to 196 requests were refused.
- **Cause.** Its crew was sized by the matcher's mean baseline of 3 ms, and not by its own of 20. So its 0.1 lanes went to hosts that ran nothing and repeated the policy's pace, which the planner believes after 1.5 s.
- **Fix.** Each pool's crew goes by its own pace.
- **Again, later.** Reports could still catch a probing host at the policy's pace [three times in a row](../withheld-majorities.md#the-last-mends).
- **Tests.** `StillSlowClass.*`.
