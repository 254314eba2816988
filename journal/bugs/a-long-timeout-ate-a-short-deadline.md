# A generous timeout shut out a product with a short deadline

- **Found by** an independent, model-run check of the fixes to hosts.
- **How it showed.** An idle fleet refused plain calls with a timeout of 1 s for products with short deadlines, and answered those with no timeout.
- **Cause.** The gateway's margin was a fifth of the caller's time, up to 10 ms, and was then taken from the deadline.
- **Fix.** It is a part of the lesser of the two.
- **Cost.** None.
- **Test.** `OneGateway.AGenerousTimeoutTakesNothing*`
