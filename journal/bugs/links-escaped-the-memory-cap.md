# A gateway's links escaped `--memory-mb`

- **Found by** an independent, model-run check of clients and connectors.
- **How it showed.** A gateway with `--memory-mb 64` grew by 117 MB under a burst of 15 MB answers, and by 106 MB under uploads to paused matchers.
- **Cause.** Each link could hold 64 MiB of requests that had ended long ago, and 16 MiB of an arriving answer. A response that was half read counted as half, though none of it had been freed.
- **Fix.** `LinkMemory`. Links may take what the rest of the cap leaves unused, up to a half. Past that, an arriving answer becomes `TOO_MANY_REQUESTS`, and a link with at least the average backlog is closed and dialled again. A response counts until it is freed.
- **What is left.** The allocator keeps freed pages for about ten seconds. In two runs the gateway grew by 77 and 101 MB under the answers, and by 55 and 65 under the uploads. With that switched off (`MALLOC_CONF=dirty_decay_ms:0`), it was 38 and 12. A proxy's links to its gateways are not counted, and it grew by 69 MB.
- **Tried.** Purging the allocator whenever an eighth of the cap had been freed. With mixed answers from four gateways, a proxy then grew by 46 to 57 MB, against 59 to 88. With 15 MB answers from eight, it grew by
  58 to 78, against 66 to 72 (four runs each). So that is not enough without counting the links, and it is not in use.
- **Cost.** Under a small cap, fewer of a burst of long answers arrive.
- **Tests.** `MemoryTest.ALinkWhosePeerDoesNotRead*`, `LongAnswersTest.AreRefusedBeyondTheMemory*`.
