# The best request was cut for the sake of lesser ones

**Found by** an independent, model-run check of clients' records.

**How it showed.** On an idle host of four lanes, the last request of a burst lost its depth in 23 of 30 bursts, while five of a millionth of its value kept theirs.

**Cause.** The knapsack fills the lanes as if they packed perfectly, and work ran by deadline. What was lost at the ends of stages came off the job
that was due last, whatever its worth.

**Fix.** The knapsack notes how much room each job has beside better steps alone. Once that is less than packing can lose, the job runs before those whose
steps are worth under half as much. Running by worth throughout was rejected, since it cuts work that would have fitted.

**Test.** `OrderOfCuts.TheBestRequestOfABurstKeepsItsDepthThoughItComesLast`.
