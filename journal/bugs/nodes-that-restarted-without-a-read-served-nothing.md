# Nodes that restarted without a read served nothing

- **Found by** a simulated fault test.
- **How it showed.** With no coordinator and no cap, a restart of all hosts, or of all matchers, stopped a region for good.
- **Cause.** Any matcher might have given a host a later version, and a matcher's predecessor might have taken a first cut.
- **Fix.** Hosts make vows to their matchers, and matchers give their hosts assurances. See [double faults](../double-faults.md).
- **Tests.** `Vows.*`, `Assurances.*`, `WithoutControlPlane.*`.
