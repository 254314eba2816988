# A host counted as busy after any silence

All figures are simulated.

- **Found by** the scheduler's tests, once [busy hosts spaced their writes](../a-hosts-own-time.md#one-write-a-pulse).
- **How it showed.** The first request after an idle second waited to share a write with nobody, and took 7.6 ms where under 6 is due.
- **Cause.** The load of baselines faded only when the next one was noted, which is after that request had been told that the host was busy.
- **Fix.** The load is faded before it is judged.
- **Tests.** `Scheduler.ABusyAcceleratorFillsItsCalls*`.
