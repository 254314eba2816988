# A proxy's links escaped the cap on memory

**Found by** an independent, model-run check of clients.

**How it showed.** Under bursts of very long answers, a proxy passed `--memory-mb` by tens of megabytes.

**Cause.** Each of its links to gateways could hold 16 MiB of an answer that was still arriving, and nothing counted that.

**Fix.** They count in the links' part of the cap, as a gateway's do. Of an answer that does not fit, the link keeps only the tag, and hands on `TOO_MANY_REQUESTS`. The stream goes on.

**What is left.** The allocator keeps freed memory for about ten seconds, and an answer is copied as it passes. The cap counts neither.

**Tests.** `MemoryOfAProxy.*`.
