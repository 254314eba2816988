# A huge header took a second, and a huge name reset its call

- **Found by** an independent, model-run check of the gateways' fixes.
- **How it showed.** A value of 12 MB cost the gateway's thread 0.96 s. A name of 64 KiB gave `INTERNAL`, not `RESOURCE_EXHAUSTED`.
- **Cause.** The field was overwritten with fields of one byte each, and its name with a letter that no name may have.
- **Fix.** The filling is fields of a kilobyte, and the letter is `*`.
- **Test.** `OddCaller.CostsFewFields*`, `OddCaller.IsToldThatAName*`
