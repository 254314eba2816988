# Short reports passed the cap on memory

- **Found by** an independent, model-run check of clients and connectors. A proxy with `--memory-mb 256` grew by 534 MB on reports of 1,000 empty outcomes while its gateway was paused.
- **Cause.** A request under 2 KiB was charged its bytes, a tenth of its parsed size.
- **Fix.** One with a report, an estimate or counts of refusals is measured from 256 bytes on.
- **Cost.** Such a request takes one more pass over its fields, which was not timed.
- **Test.** `Footprint.*`.
