# Status counted drained hosts' allowance, and blamed demand

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** After a drain, the working hosts were at their budget, while status said that 51% was used and nothing more was worth buying.

**Cause.** A matcher reported the allowance of all live hosts, drained or not.

**Fix.** It leaves out those that are drained.

**Test.** `AbleHosts.StatusLeavesOutTheAllowanceOfDrainedHosts`.
