# A shared call that hung failed its requests on the next host too

- **Found by** reading, after [a throw's fix](a-throw-failed-a-whole-shared-call.md). On real processes, 14 bursts that each held a hanging request cost no sound one its answer, with or without the fix.
- **Cause.** The requests of a call that never ended, or that its ranker died under, were sent on at the same moment. They could share the next host's call with the guilty one, and so on to three casualties.
- **Fix.** A matcher tells the host a request's casualties. With two, which makes this its last try, its baseline's scorers share no call. Doing so from the first
  [refused too many](one-fault-made-baselines-run-alone.md).
- **Cost.** Such a request pays for whole calls.
- **What is left.** A ranker that dies takes every call that it holds, shared or not. Those requests are tried elsewhere, as after any crash.
- **Test.** `SharedCalls.HoldNoBaselineThatMayHaveHung*`
