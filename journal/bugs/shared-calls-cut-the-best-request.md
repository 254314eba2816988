# Shared calls cut a valuable request before lesser ones

- **Found by** reading the code.
- **How it showed.** In a scripted host, a request worth a million times the others of its burst lost depth in 46 of 60 bursts.
- **Cause.** The knapsack bought its steps first, but calls were filled by deadline, so whatever did not quite fit came off the latest request.
- **Fix.** Open. One was built and undone: the best request that was short of time had its scorer called next and its items taken first. Only 5 bursts then lost depth, where a
  lesser call had begun. But a busy accelerator's calls held 7.7 requests' items, where its test asks for over 10.
- **Test.** `KnownBugOfCuts.*Shared*`, expected to fail.
