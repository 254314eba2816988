# A lower host budget lifted a cap

**Found by** two independent, model-run checks, of leases and of restores, on real processes.

**How it showed.** A region expected 6 hosts and ran 14, under a power cap of 0.7. Lowering `host_budget` to 0.7 took its spend from 4.0 to over 9 lanes.
With no unexpected host, but a region cut off on its floor, the same step gave 1.15 of the cap.

**Cause.** A share was a cap only while it lay below `host_budget`, so the cap vanished with its leases and floors.

**Fix.** A power cap's share below 1 is always a cap. A region's or the fleet's own share that would stop being one is kept in lanes by `apply`, as when more hosts are expected.
We first meant to make every share below 1 a cap. But a region's share defaults to `host_budget`, and is stored so, which would have put every fleet on leases.

**Cost.** A power cap from `host_budget` up is now leased. One that an earlier release stored becomes a cap with the next change.

**Test.** `ChangeTest.ALowerHostBudgetLiftsNoCap`.
