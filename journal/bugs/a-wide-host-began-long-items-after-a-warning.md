# A wide host began long items after it had seen a slowdown

- **Found by** `Overrun.OfEveryBusyLaneKeepsAWideHostWithinItsBudget`, after a change of timing.
- **How it showed.** A simulated host that may spend four of its eight lanes turned 33 times slower, and reached 1.053.
- **Cause.** Calls of short items had shown the slowdown, but stopped at their limits, so none counted as an overrun. A request that had timed its own items just before then began five of 90 ms.
- **Fix.** For 100 ms after items take ten times their forecast, optional work starts on no more lanes than the allowance has.
- **Cost.** Such a host leaves a lane or so idle for that long.
- **Test.** The same.
