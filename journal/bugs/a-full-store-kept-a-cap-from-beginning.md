# A full store kept a cap from beginning, and passed for healthy

**Found by** an independent, model-run check of the chart and the manual.

**How it showed.** Another user filled a shared etcd to its quota. A cap of 0.6 lanes came due, and the fleet went on spending 1.12. No alert fired, and nothing named the cause.

**Cause.** A cap began only with a new version. And the store counted as well if it answered reads.

**Fix.** Coordinators [hold the fleet to an overdue cap](../caps-without-a-store.md) by their beats, and the same run spent 0.60. A coordinator whose write fails says why in its status, and no longer counts as a planner in its metrics.

**Tests.** `OverdueCap.*`.
