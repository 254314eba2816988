# A replaced gateway stayed a laggard, and `--wait` failed

**Found by** an independent, model-run check of the chart and the manual.

**How it showed.** A gateway was replaced by one at another address, as in every rollout of the chart. For ten minutes health was `IMPAIRED`, and `model freeze --wait` exited with 6.

**Cause.** Coordinators could not tell a gateway that had stopped in order from one that was cut off.

**Fix.** A gateway reports that it is leaving, and is forgotten once it falls silent. A region that has fewer gateways than its policy says still misses one.

**Tests.** `test_a_replaced_gateway_is_no_laggard`.
