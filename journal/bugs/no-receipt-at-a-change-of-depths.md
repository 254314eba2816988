# Answers in flight at a change of depths had no receipt

**Found by** an independent, model-run check of clients' records.

**How it showed.** 46 of 1,818 answers lacked the receipt that was asked for, with no warning.

**Cause.** The gateway made none for work of an older layout.

**Fix.** Such an answer gets a receipt. Like every receipt from before the change, a report of it is rejected with that cause.

**Tests.** `OneGateway.AnAnswerInFlightAtAChangeOfDepthsHasItsReceipt`.
