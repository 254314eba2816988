# Work left a host's window before it left the ranker's

- **Found by** an independent, model-run check, from a gRPC ranker's own log.
- **How it showed.** Requests that truly cost 8 to 200 times the usual, and said so, took a real host at 0.3 to 1.05 to 1.062. No simulated host passed 1.05.
- **Cause.** We suspected the estimates, but the dear requests only kept the window full. The ranker says how long its work took, and the host dated that from when it sent the call. The work begins later, by several milliseconds on a
  busy machine. A second on, the meter therefore freed it too soon. At 0.3, 5 ms are 0.017 of the budget.
- **Fix.** A call is permitted as if it ran at once, and stays in the window as if it had run at the last moment. The same holds for a lane's thread that waited for a processor.
  Leases and the ledger keep the early date, or a paused host would seem to have spent after its lease.
- **Measured.** Four real runs of each, in turn, on two busy cores: 1.047 to 1.055 before, and 1.043 to 1.050 with that fix. Six more of the latter reached 1.052.
- **A second cause.** Those windows ended with a probe's first item, of 2 ms. A statement of up to 3 ms was not put to the meter, as any host could risk it. But a full window at 0.3 forgives 1.2 ms. Such an item now waits for 3 ms of room.
  Eight real runs then gave 1.042 to 1.043. They refused 0.6 to 1.4% of the usual requests at the hard limit, against 0.6 to 1.7% before.
- **Tests.** `WorstCases.WorkThatReachesItsRankerLate*` and `HostProbes.EvenAShortItem*`, which gave 1.07 each.
