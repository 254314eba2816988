# A tenant escaped its share by calls that ended late

- **Found by** an independent, model-run check of shares.
- **How it showed.** A tenant whose calls outlasted the deadline took 4 to 8 times its share.
- **Cause.** Only a final answer stated lane time, and it lacked a call that was still running. Refused and cancelled copies stated none.
- **Fix.** A host sums that time by tenant, and its next reply carries it to the matcher, which charges it.
- **Cost.** A cancelled copy's optional work was charged on top of its forecast, until [all lane time went this way](share-charged-for-work-that-never-ran.md).
- **Test.** `Overruns.AreReportedOnceWithAllOtherLaneTime`
