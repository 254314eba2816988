# Explanations blamed a pin that did not exist

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** A tenant over its share was told that the policy pins the depth.

**Cause.** A matcher fixes the baseline also for shares, for processor pressure and for short deadlines, and the host called every fixed depth pinned.

**Fix.** The host names the cause: the pin only if its version has one.

**Tests.** `RankerFaults.OnlyAPinIsCalledOne`.
