# Shared calls cut a valuable request before lesser ones (narrowed)

- **Found by** reading the code.
- **How it showed.** In a scripted host, a request worth a million times the others of its burst lost depth in 46 of 60 bursts.
- **Cause.** The knapsack bought its steps first, but calls were filled by deadline, so whatever did not quite fit came off the latest request.
- **Fix.** The best request that is short of time has its scorer called next and its items taken first, if far lesser work is ready too. Calls can
  be thinner then. 5 bursts still lose depth, all on two lanes, where the request needs 280 of their 360 ms: a lesser call that has begun cannot be stopped.
- **Test.** `OrderOfCuts.*WhereCallsAreShared`. What is open: `KnownBugOfCuts.ALesserSharedCall*`
