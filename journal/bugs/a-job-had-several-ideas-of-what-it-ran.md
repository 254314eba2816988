# A job had several ideas of what it had run

- **Found by** an independent, model-run check of the connectors, and another of the clients' record.
- **How it showed.** After a failed conclusion, 50 of 50 answers named a listwise depth that never ran. A first host answered at the baseline though it had completed more.
- **Cause.** Both walked up the parents of one depth. A shorter list is a parent and is not run, and a sold head's worth hid the completed depths.
- **Fix.** A job notes each depth that it completes, and every conclusion takes the best of those.
- **Cost.** None.
- **Test.** `Listwise.AFailedConclusionFallsBack*`, `FirstLeg.AnswersAtItsBestDepth*`
