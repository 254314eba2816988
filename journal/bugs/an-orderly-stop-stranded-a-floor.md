# A matcher that stopped in order stranded its floor

- **Found by:** An independent, model-run check of leases.
- **How it showed:** Under a cap, old matchers and hosts got SIGTERM together, and others started under new names. 94% of requests were still refused 30 s later.
- **Cause:** Only hosts that moved told the planner that a floor was free. A matcher that had exited with its hosts looked like one that was cut off with them.
- **Fix:** Rule 13 of `src/tariff/budget/README.md`. It adds no trust: the matcher lowers its terms and escrows by the ordinary rules, and stays until the planner has answered a holding that shows nothing.
- **Cost:** A stop takes two more trips to the planner. It takes up to 3.2 s longer if hosts have just crashed or the planner has just died, and lasts until at most 6.2 s after a start.
- **Test:** `LeaseRules.AMatcherThatCloses*` and `LeaseRules.AHostThatStopsInOrder*`.
