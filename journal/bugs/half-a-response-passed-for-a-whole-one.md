# Half a response passed for a whole one

**Found by** an independent, model-run check that followed the manual as a newcomer.

**How it showed.** A replica that died or threw while it wrote gave its caller a 200 with part of the results, and a length to match.

**Cause.** The host sent `Connection: close`, at which Jetty drops its chunks, and took any close for the end of such a body.

**Fix.** The host no longer sends that header. It ends each connection itself. A bare reset made Python's servers log a traceback for each call, so an orderly end now goes just ahead of it. A body that still has no framing counts only if any JSON in it is complete, and the service then closes a second, empty connection in the ordinary way. A dead one refuses or resets that.

To refuse all such bodies would be sound, but would stop every small service on Python's `http.server`. So one case stays open: a live HTTP/1.0 handler that stops halfway through other text. No client can tell that from a whole response.

**Cost.** A second connection for each response without framing. That one leaves a port in `TIME_WAIT`, which by Linux's defaults bounds such a service on another machine to about 470 calls a second.

**Tests.** `ServiceConnectionTest.ABodyThatEndsAtTheClose*`, and the exact requests in `ServiceRequest.*`. `KnownBugOfServices.*` is expected to fail.
