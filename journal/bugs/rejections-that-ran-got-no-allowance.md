# Rejections that had taken lane time got no allowance

- **Found by** an independent, model-run check of [the fix for requests that never ran](requests-that-never-ran-counted-as-demand.md), which caused it. No release had it.
- **How it showed.** Under a divided budget, a ranker rejected one caller's requests from the baseline's call, after its usual time. 15 to 17% of that region's sound users were refused while another region bought depth.
- **Cause.** Every rejection was taken out of the planner's demand, though these had used the lanes.
- **Fix.** A host states the lane time of each rejection and failure, and the matcher counts them in proportion to it. One from an older host, which states none, counts whole.
  An early cancel counts by how long the request could have run.
- **Cost.** A few bytes in those replies. Prices still leave out the baselines of such requests, so they start too low there, and the hosts' backlog corrects them.
- **Tests.** `LateRejections.*`, in which 2,001 of 8,017 requests were refused and now none, and `MatchersBooks.RejectionsAndFailuresCountForTheLaneTime*`.
