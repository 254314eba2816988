# Two lanes on one device lost depth

- **Found by** an independent, model-run trial with a stand-in for an accelerator.
- **How it showed.** Behind a model server that sleeps under one lock, at 150 requests a second, one lane gave the heavy model to 11 to 17% of the requests. Two lanes
  gave it to anything from none to 19%. Of 28 runs, four gave under 2%, twelve refused requests, and one of those refused them all.
- **Cause.** A call that blocks is charged by the wall clock, and so also for its wait behind the other lane's call. A baseline of 2 ms was then timed at anything up to a
  heavy call's length, and the baseline's pace stands for the whole host. The lanes were charged 26 s for 16 s of work.
- **Options.** The host could assume that blocked calls queue, and charge each from the end of the last. That would halve the charge for a device that does run two at once,
  and break its budget. So whoever knows must say.
- **Fix.** A ranker in C++ sets `Slice::waited`, which is not charged. A gRPC ranker already had `took_us`. The Open Inference Protocol reports no times, so the host's lanes take
  turns at a server themselves, one call at a time unless `server_calls` says more.
- **Result.** On the same stand-in, 17.8 to 19.1% in eight runs, with no refusal.
- **What remains.** A ranker that does not report its waits is as before: 12 to 15% against 22% in the scheduler's own test, `KnownBugOfOneDevice.*`. The run that refused
  everything came before the fix and kept no logs, so its cause is not confirmed.
- **Test.** `SharedCallTest.AWaitForADeviceIsNotCharged`, `test_lanes_take_turns_at_a_server`
