# A hung thread kept its lane for good

- **Found by** the project's own measurements of real lanes.
- **How it showed.** A host whose in-process ranker hung on each lane took no work until it was restarted.
- **Cause.** A lane had one thread for life.
- **Fix.** Open. One was built and undone: a call that had stood still for 2 s past the deadline failed, and its lane got a new thread. An independent, model-run
  check then stalled a whole ranker for a minute. When it recovered, 12 to 16 calls ran at once on a host of one lane, which `ranker.h` does not allow, and spent 2.15 times
  the budget. Hung hosts also came back for work every 4 s. Only ending the process stops a thread, and [one request](../../docs/requests.md#failover) now hangs three hosts at most.
- **Test.** `KnownBug.AThreadThatHangsKeepsItsLane`, expected to fail.
