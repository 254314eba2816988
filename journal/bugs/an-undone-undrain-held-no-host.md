# An undone `undrain` held no host

- **Found by** an independent, model-run check of upgrades.
- **How it showed.** A host was drained under 0.5.0 as `MACHINE-PID`, and undrained by mistake after the upgrade. `policy rollback --wait` listed the drain again and exited with 0, but the host went on answering.
- **Cause.** Any name that a change adds was marked as exact, so that a drain of `rank-7` does not hold the machine `rank`. The rollback added this one.
- **Fix.** The state remembers the drains of processes that have been ended, and one that comes back is a process's again. No node of 0.5.0 can join, so that list cannot grow.
- **Not chosen.** To take every name that a rollback adds for a process's would drain `rank` along with `rank-7`. To decide by the hosts that are heard would go wrong whenever one is down.
- **What is left.** A drain that 0.6.0 itself ended is not remembered. Drain the machine's own name instead.
- **Test.** `ProcessDrains.HoldAgainWhenTheyArePutBack`, and `test_a_drain_of_a_process_holds_its_machine*` on a store that 0.5.0 wrote.
