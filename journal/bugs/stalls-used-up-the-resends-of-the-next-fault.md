# Stalls used up the resends that the next fault needed

All figures are simulated.

- **Found by** random faults, in seed 520857.
- **How it showed.** A region's hosts stopped 1.8 s after a shortage of processor time. Its gateways were warned in time, and sent nothing abroad. Eight seeds refused 45 to 137 requests each.
- **Cause.** The burst of resends returns at 3% of a node's requests, which at 250 a second takes 27 s.
- **Fix.** The debt halves in each period without a resend, while the node's lag is under a pulse. A peer that is plainly down has a second burst.
- **Tests.** `ResendBudget.*`.
