# A host lost its loan when a version came first from the other matcher

**Found by** tracing the real runs of [a class's drain](draining-the-funded-class-refuses.md), in the hosts' ledgers.

**How it showed.** At five of the versions that were traced, a host's allowance fell from about 0.5 to its planned share, which was 0 or nearly so. It handed its queue back, and stayed there
for up to 160 ms. The cell had 0.8 to 1.6 of its 2.4 lanes.

**Cause.** A host takes no more than its plan gives from a matcher that lacks its version, so that a cut binds as it arrives. A standby that feeds hosts passes every version on,
and on a busy machine it is often first. The raise that followed had to wait for the end of the host's lease.

**Fix.** The host keeps the loan: what the share is above the plan of the matcher's version. That is safe, since holds count a cell's old total for as long as a loan can run.
It keeps none across an operator's change that lowers the cell's total. Slices now name the last change, and a host treats each of 0.2.0's as one.

**Tests.** `LoanTest.*`, and `model/lending.pml` with the new rule.
