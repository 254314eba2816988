# A cut refused baselines without a warning

**Found by** the project's own simulations.

**How it showed.** A cut that left the baselines a little under 0.9 of the budget drew no warning, and refused up to 0.8% of them.

**Cause.** Requests come in bursts, which pass the hard limit at a lower mean load.

**Fix.** The warning starts at a load of 0.85. It also counts on a cell's matchers to hand a drained host's allowance to the others.

**Before any traffic** there was no warning, since nothing says how much will come. Every cut now draws one there, which states the lanes that are left.

**The test once relied on a lucky plan.** It gave the forecast only the stored plan, whose demand can date from the first second: 263 a second in one run, for a true 300.
A command also reads the traffic that is arriving, which was 286 there, and the test now does the same.

**Tests.** `CutWarning.*`, `ShortfallTest.BeforeAnyTraffic*`.
