# A forecast outage was stored

**Found by** an independent, model-run trial of the operators' commands.

**How it showed.** An `apply` of `deadline_ms = 3` warned that every request would be refused, exited with 0, and was in force everywhere in 0.4 s. Its `--dry-run` exited with 0 too.

**Cause.** The forecast was written for cuts of a budget, which must never be held up, and so only warned. It also knew nothing of a product's own deadline, or of which scorers the hosts have.

**Fix.** The command forecasts the change without its cuts, and rejects it unless forced. It also checks each product's baseline against its deadline and the running hosts' inventories.

**Tests.** `Outages.*`, `test_a_forecast_outage_is_rejected_unless_forced`.
