# Shared calls cut a valuable request before lesser ones (partly open)

- **Found by** reading the code.
- **How it showed.** In a scripted host, a request worth a million times the others of its burst lost depth in 46 of 60 bursts.
- **Cause.** The knapsack bought its steps first, but calls were filled by deadline, so whatever did not quite fit came off the latest request.
- **Fix.** The best request that is short of time has its scorer called next and its items taken first, if it is worth over eight times as much for its cost as other waiting work.
  No burst of the 60 then loses depth.
- **Tried.** At twice the worth, a busy accelerator's calls held 7.7 requests' items, where its test asks for over 10. Ordering only within a call left 9.8, and still lost depth.
  Comparing with the best of the others kept calls full, and lost depth in 34 bursts.
- **What is left.** Requests within that factor still go by deadline, and a lesser call that has begun is finished.
- **Tests.** `OrderOfCuts.TheBestRequestOfABurstKeepsItsDepthWhereCallsAreShared`; expected to fail: `KnownBugOfCuts.*Shared*`
