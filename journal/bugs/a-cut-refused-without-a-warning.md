# A cut refused baselines without a warning

**Found by** the project's own simulations.

**How it showed.** A cut that left the baselines a little under 0.9 of the budget drew no warning, and refused up to 0.8% of them.

**Cause.** Requests come in bursts, which pass the hard limit at a lower mean load.

**Fix.** The warning starts at a load of 0.85. It also counts on a cell's matchers to hand a drained host's allowance to the others.

**Before any traffic** there was no warning, since nothing says how much will come. Every cut now draws one there, which states the lanes that are left.

**Tests.** `CutWarning.*`, `ShortfallTest.BeforeAnyTraffic*`.
