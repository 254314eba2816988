# Requests that never ran counted as demand

- **Found by** an independent, model-run check of the core on real processes.
- **How it showed.** Under a divided budget, one caller flooded a region with requests that its share refused, or that the ranker rejected at once. A region out of reach lost its allowance to that one,
  and refused over 80% of its users for as long as the flood lasted. With no divided budget, a few valuable requests that were rejected took the others from 77% with depth to 1%, while the cell idled.
- **Cause.** A matcher counts a request as it arrives, both for the planner and for its own prediction of the price. Nothing took back one that no allowance would have let run.
- **Fix.** The matcher takes it out of the planner's demand if it is refused for its share or rejected, and a rejected one out of the prediction too. Counting requests only at their answers
  would have delayed all demand, and hidden an overload.
- **Cost.** None for sound traffic, whose runs are the same. [Other floods](cancelled-failed-and-brief-floods-counted-as-demand.md) were mended later.
- **Tests.** `UnrunRequests.*`. Simulated, the far region refused about 1,000 requests in 8 s and now refuses none, and the cell spent 0.9 of 5.4 lanes and now over 4.9.
