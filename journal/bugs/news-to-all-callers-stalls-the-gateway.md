# With thousands of callers, a drain or a brief stall made requests late

**Found by** an independent, model-run check of the clients (two finds).

**How it showed.** SIGTERM with 8,000 connections made requests up to 155 ms late. With 7,000, a pause of 150 ms caused seconds of lateness and
refusals.

**Cause.** News and GOAWAY were written to every caller at once. That stalled the thread, which moved the lag, which was news.

**Fix.** 64 callers are told at once, and as many more every 16 ms, unless their next request or ping comes first. GOAWAY goes to 48 connections a
millisecond.

**Tests.** `OneGateway.ThousandsOfCallersHearNews*`.
