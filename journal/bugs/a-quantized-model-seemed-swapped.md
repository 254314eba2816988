# A quantized model failed the check for swapped dimensions

- **Found by** an independent, model-run check of scorers.
- **How it showed.** 164 of 2,000 sound requests were malformed.
- **Cause.** The check compared the declared layout on the whole list with the swapped one on eight items, whose tolerance is smaller. Quantization moves a score alike in both.
- **Fix.** The same eight items must move the score a hundred times less as they are declared.
- **Cost.** A quantized model whose dimensions really are swapped is less likely to be caught by a request.
- **Test.** `Layouts.QuantizationIsNoSignOfSwappedDimensions`
