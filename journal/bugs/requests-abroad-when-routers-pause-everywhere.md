# Requests abroad are refused when routers pause in every region

All figures are simulated. This is still open.

- **Found by** random faults with handoffs, seed 7.
- **How it shows.** A router of each region pauses, 0.2 s after routers have restarted. Two of 18,211 requests are refused, where the limit for one fault is 1.8.
- **Cause.** Both had gone to a region 50 ms away, 24 and 50 ms before the pause. The caller's copy of one left another gateway with 65 ms to go, for a region 40 ms away, and brought no answer in time. No copy of the other was sent to a matcher.
  Why neither was served at home was not traced, and no fix was tried.
- **Test.** `*RoutersPauseInEveryRegion` is expected to fail. It fills one region, so that many requests are abroad, and plays seeds until one refuses. Seed 7 of `HandoffsUnderRandomFaults.*` showed it, but now passes, as do seeds 8 to 62. No fix was aimed at it, and with a margin of one request a change of timing can make it pass.
