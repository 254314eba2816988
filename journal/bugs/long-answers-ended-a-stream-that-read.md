# Long answers ended a stream that was reading them

- **Found by** an independent, model-run check of clients. With `--memory-mb 32`, some requests through a proxy came back `RANKER_FAILED`, though no ranker had failed.
- **Cause.** Two long answers at once passed the gateway's memory for responses, so it reset the stream, with every request on it. The library takes a lost stream for a node's death, and gives up after three.
- **Fix.** A stream asks for room before it writes an answer of 64 KiB or more. Without room, that answer becomes `TOO_MANY_REQUESTS`. A backlog may take only as much as it leaves free, so that
  another caller's answer seldom gets it shed. A stream that is still behind after a second ends as before.
- **Measured.** In three runs of 20 s with answers of up to 16 MB, 6, 5 and 6 requests were `RANKER_FAILED`, and a caller's own stream ended each time. With the fix, neither happened in three runs, and 31, 28 and 31 answers were refused.
- **Cost.** One stream's backlog gets an eighth of `--memory-mb`, where it could have a quarter. A refused answer counts as answered too, and its refusal can follow its baseline.
- **What is left.** Several connections' answers together can still get a stream shed. In another test, bursts of 450 MB of answers through a proxy had one or two `RANKER_FAILED` in four of eight runs.
  The whole fleet shared two cores, and its gateways had the default memory. That was not traced.
- **Test.** `MemoryTest.AStreamThatReadsLosesOnly*`

This fix cost a slow reader its answers, which [a later one](a-slow-reader-lost-long-answers.md) restored, along with the backlog's whole quarter.
