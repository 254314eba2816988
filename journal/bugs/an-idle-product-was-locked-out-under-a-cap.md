# An idle product was locked out under a cap

- **Found by** an independent, model-run check of caps on real processes. A product on its own hosts that had had no traffic got only `NO_HOST`, still after 145 s, beside another product's depth. Eight products with a request every 5 s also left 60% of a cap idle. Release 0.4.0 did neither.
- **Cause.** Both came with putting baselines first. Each product that had seen a request got half a lane for bursts, however rare its requests, and any other got nothing. Gateways send nothing to a pool without a share, so its need never showed.
- **Fix.** Every product with hosts keeps a foothold: the lanes for three baselines a second. Footholds get up to 3% of a cap that baselines fill, and 15% of any. Our first foothold ran a baseline in half the deadline and had no such limit, so eight idle products with long baselines left 70% of a cap idle. The room for bursts is one foothold and three standard deviations of the arrivals, and at most half a lane.
- **Cost.** An idle product on its own hosts leaves its foothold unspent: 0.01 lanes for a baseline of 3 ms.
- **Test.** `IdleProduct.*` and `Crews.LeaveAnIdleProduct*`.
