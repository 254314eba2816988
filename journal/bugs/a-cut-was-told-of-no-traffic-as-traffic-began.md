# A cut was told of no traffic as traffic began

**Found by** a run of the end-to-end tests on a busy machine.

**How it showed.** One dry run of a cut said how many requests arrive. The next, a moment later, warned that no traffic had been measured.

**Cause.** By reading: the fleet counted as idle if every gateway's last report had no requests. Gateways report once a second, and matchers at once when demand jumps.

**Fix.** A gateway's report of no traffic is left out while some matcher reports answers. The warning then goes by the plan's demand.

**Test.** `StatusTest.AGatewaysReportOfNoTraffic*`.
