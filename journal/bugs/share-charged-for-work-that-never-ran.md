# A tenant was charged for work that never ran

- **Found by** an independent, model-run check of the clients and connectors.
- **How it showed.** With a share of 0.1, beside its own requests that the ranker rejected at once, a tenant took 0.02 of the cell and had 166 of 234 sound
  requests refused `OVER_SHARE`.
- **Cause.** The matcher charged the forecast for every attempt, and corrected it only by a final answer. An error, refusal, bounce or cancel gave nothing back.
- **Fix.** The forecast is a deposit. An order holds one, which returns when it is sent again or closed. What the tenant pays is what hosts report: all the lane time of a job that has
  left, however it ended, and of its [late calls](share-escaped-by-late-calls.md). That goes to the matcher that sent the job, with the job's own reply or else with a reply to no request.
  Hosts of 0.2.0 report none, so the deposit is kept for a host that has never stated lane time.
- **Rejected.** Keeping the answer's `lane_us` as a second way to charge. An answer that crosses a cancel finds no order, and so no tenant, and its work would be free.
- **Result.** On real processes, none of 257 was refused. A tenant that cancels four fifths of its requests after 15 ms took 0.122 of the cell (0.199 in one run beside the whole test suite),
  and 0.120 without cancels. Before the change, those were 0.118 and 0.145.
- **Cost.** For tenants with a share only: the tenant's name in each final reply from a host, and one small message for each cancelled job that had run.
- **Test.** `Shares.AreNotUsedUpByRequestsThatNeverRun`, `Overruns.AreReportedOnceWithAllOtherLaneTime`
