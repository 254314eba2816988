# A stamp hid a wait in the socket

- **Found by** an independent, model-run check of callers. A stream's first request was ranked 220 ms after it had expired, in a pause of the gateway.
- **Cause.** With `sent_us`, the link's clock replaced the measured wait, and its first stamp has waited 0 by definition.
- **Fix.** The longer of the two counts.
- **Cost.** None.
- **Test.** `OneGateway.AStampDoesNotHide*`
