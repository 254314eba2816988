# A new library was late before an old gateway

- **Found by** an independent, model-run check of staged changes. Before a paused gateway of 0.4.0, a new proxy held a short product's request for the fleet's deadline.
- **Cause.** The library had come to learn products' deadlines only from pulses, in which 0.4.0 states none.
- **Fix.** It learns from a gateway's responses until that gateway's pulses state deadlines.
- **Cost.** Before such a gateway it is as slow to learn of a longer deadline as the library of 0.4.0.
- **Test.** `OneLink.AProductsLongestWaitFollowsTheResponses*`.
