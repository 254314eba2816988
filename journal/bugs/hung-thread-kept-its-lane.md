# A hung thread kept its lane for good

- **Found by** the project's own measurements of real lanes.
- **How it showed.** A host whose in-process ranker hung on each lane took no work until it was restarted.
- **Cause.** A lane had one thread for life.
- **Tried.** A call that had stood still for 2 s past the deadline failed, and its lane got a new thread. An independent, model-run
  check then stalled a whole ranker for a minute. When it recovered, 12 to 16 calls ran at once on a host of one lane, which `ranker.h` does not allow, and spent 2.15 times
  the budget. Hung hosts also came back for work every 4 s.
- **Fix.** Only ending the process stops a thread. After 30 s in one call the host drains and runs its program anew, which to the fleet is any restart. It needs no supervisor,
  so a stall that passes leaves no host dead.
- **Cost.** The host's other lanes are away for as long as the ranker takes to load.
- **Test.** `test_a_host_whose_thread_hangs_for_good_restarts_and_serves_again`
