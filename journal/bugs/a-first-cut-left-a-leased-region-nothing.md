# A first cut left a leased region nothing

**Found by** an independent, model-run check with random faults, in the simulator.

**How it showed.** A matcher died just as the budget was first cut, and its region refused every request to the end of the run. A cut that had waited for the coordinators to return stopped the fleet for 1.2 s.

**Cause.** Opening floors went to the matchers that had reported hosts. The dead one got the whole cap, and had shown no sessions by whose end that could be freed. Coordinators that had just started had no reports at all.

**Fix.** A matcher without hosts is opened what the baselines can spare, up to what they need. A coordinator that has just started, or was stalled, takes no change until reports have had time to come.

**Still open.** The dead matcher's floor is stranded until it returns, is retired, or 15 minutes have passed. A cut that leaves the baselines nothing to spare leaves the standby nothing.

**Tests.** `Leasing.AFirstCut*`.
