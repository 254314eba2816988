# A proxy's links escaped the cap on memory

**Found by** an independent, model-run check of clients.

**How it showed.** Under bursts of very long answers, a proxy passed `--memory-mb` by tens of megabytes.

**Cause.** Each of its links to gateways could hold 16 MiB of an answer that was still arriving, and nothing counted that.

**Fix.** They count in the links' part of the cap, as a gateway's do. Of an answer that does not fit, the link keeps only the tag, and hands on `TOO_MANY_REQUESTS`. The stream goes on.

**What is left.** The allocator keeps freed memory for about ten seconds, and an answer is copied as it passes. The cap counts neither. With `--memory-mb 32` and answers of 1 to 7 MB, a gateway's peak grew by so many megabytes, in one or two runs each:

| jemalloc's setting | growth |
| --- | --- |
| as shipped | 42, 43 |
| `dirty_decay_ms:100` | 47 |
| `dirty_decay_ms:0` | 21, 23 |
| `oversize_threshold:1048576` | 22, 22 |

The last would do. But it is fixed when the program starts, so it would also make the planner and the simulator fault in each large buffer anew. That cost has not been measured, so it is not set.

**Tests.** `MemoryOfAProxy.*`. `test_bursts_of_long_answers_*` is expected to fail.
