# `gateways = 0` did not end TariffGatewaysMissing

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** After the runbook's remedy, the stopped gateway stayed a laggard and the alert's rule still held.

**Cause.** A gateway's last report counted for ten minutes, whatever the policy expected.

**Fix.** Once the operator has lowered a region's `gateways`, or it is 0, silent gateways beyond that number are forgotten at once. To ignore all beyond the number would be
simpler, but would hide a third gateway that is cut off in a region that was left at the default of 2.

**Test.** `Unheard.AGatewayThatThePolicyNoLongerCountsIsNotMissed`.
