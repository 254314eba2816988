# A ranker's stall refused a tenant far below its share

- **Found by** an independent, model-run check of shares.
- **How it showed.** A ranker stood still for 0.7 s every 2 s. A tenant whose baselines took a third of its share had 4 to 29 of 1,200 requests refused with `OVER_SHARE`.
- **Cause.** A tenant pays for a stalled call like any other, and one such call was more than all the debt that its baselines may have.
- **Fix.** A baseline of over 100 ms and four times the usual is paid from what the tenant leaves of its share. It refuses only once such debt passes 2 s of lane time and four of the
  tenant's units. Nothing is forgiven, so the share holds in the long run.
- **Tried and undone.** Forgiving a host's long baselines once another host had won a hedge against it. The matcher often sees no such win: in two simulated runs, refusals went from 115 to 79, and from 113 to 113.
- **Cost.** A tenant whose baselines are truly that long can run so far ahead of its share, once. Stalls that go on taking more than a tenant leaves still refuse it.
- **Test.** `TenantShares.AStallRefusesNothing*`
