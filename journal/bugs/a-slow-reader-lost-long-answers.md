# A slow reader lost long answers that fitted in memory

- **Found by** an independent, model-run check of [an earlier fix](long-answers-ended-a-stream-that-read.md). A caller asked for answers of 400 kB on one stream, and read 25 a second, with `--memory-mb 256`.
- **Cause.** A backlog had to leave as much of the quarter free as it took, so that another caller's answer would not get it shed. That halved what 0.4.0 allowed.
  A stream was also ended after a second without progress, even if only one oversized answer had been refused and memory was free.
- **Fix.** The rule stays, but backlogs borrow up to a quarter from what connections leave unused. One stream can again fill the whole quarter, and as much stays free for others.
  The links' limit falls by what is borrowed, and new connections take it back. A stream is ended only if it has read under 64 KiB in a second and still has no room.

| answers asked for | 0.4.0 delivered | before | after |
| --- | --- | --- | --- |
| 150 | 150 | 115 | 150 |
| 175 | 175 | 119 | 175 |
| 300 | 31, and then the stream ended | 138 | 223 |

Each figure is one run of real processes. Before and after, the other answers were refused and the stream stayed open.
At 4 answers a second, the client lost its stream with 142 of 150 answers. It now gets all, as with 0.4.0.

- **Cost.** Several streams' backlogs together can hold half of `--memory-mb`. With answers of up to 16 MB and `--memory-mb 32`, a gateway's peak resident memory was 56 to 59 MB in three runs,
  against 54 to 55 before. No request was `RANKER_FAILED`. While connections use over half of their own part, a backlog gets less than it did in 0.4.0.
- **Not chosen, and not built.** Holding back a stream's new requests makes them miss their deadlines, and stalls a caller that writes all before it reads.
  Charging backlogs to the quarter for requests would cost other callers their depth.
- **Tried before.** Ending a stream only while memory is short kept one that never read for good. The check now asks for as much as was refused, up to the backlog's own size.
- **Tests.** `MemoryTest.AStreamsBacklogMayFill*`, `MemoryTest.AFullStreamEndsOnly*`, `MemoryTest.Backlogs*`
