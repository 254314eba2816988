# One caller's slow link got other callers refused

**Found by** an independent, model-run check of the clients.

**How it showed.** Uploads of 128 KiB at 10 Mbit/s got 27% of another client's calls refused as `OVERLOADED`, on an idle fleet.

**Cause.** Time on a caller's link counted as transit, which drives the pressure and the lag that all callers share.

**Fix.** Only the wait in the gateway's own socket counts for those. The rest shortens that caller's deadline, and is told to that caller alone as
lag.

**Tests.** `OneGateway.OnlyTheWaitInItsOwnSocket*`, `OneGateway.OnlyTheCallerOnASlowLink*`, `OddCaller.ThatUploadsSlowly*`.
