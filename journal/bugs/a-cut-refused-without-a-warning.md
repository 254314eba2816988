# A cut refused baselines without a warning

**Found by** the project's own simulations.

**How it showed.** A cut that left the baselines a little under 0.9 of the budget drew no warning, and refused up to 0.8% of them.

**Cause.** Requests come in bursts, which pass the hard limit at a lower mean load.

**Fix.** The warning starts at a load of 0.85. It also counts on a cell's matchers to hand a drained host's allowance to the others.

**Still open.** A fleet that has had no traffic gets no warning, since nothing says how much will come.

**Tests.** `CutWarning.*`. Expected to fail: `KnownBug.ACutBeforeTheTrafficComes*`.
