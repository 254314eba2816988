# Held baselines and spare messages escaped the cap on memory

- **Found by** an independent, model-run check of callers. With `--memory-mb 64`, a gateway grew by 350 MB and a proxy by 418. Long `traceparent`s left 203 MB behind.
- **Cause.** A baseline of up to 16 MB was charged to nobody. The measure of a spare message's room left out five fields.
- **Fix.** A held baseline is charged to its caller's connection. Without room it becomes the final answer, and baselines may take only half of the requests' memory, so depth goes before any refusal. Spares count those fields, and a test tries each by reflection.
- **Cost.** Large answers lose depth when memory is short.
- **Test.** `OneGateway.AHeldBaseline*`, `MemoryTest.HeldAnswers*`, `Spares.KeepNoLongField*`
