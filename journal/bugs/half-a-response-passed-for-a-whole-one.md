# Half a response passed for a whole one

**Found by** an independent, model-run check that followed the manual as a newcomer.

**How it showed.** A replica that died or threw while it wrote gave its caller a 200 with part of the results, and a length to match.

**Cause.** The host sent `Connection: close`, at which Jetty drops its chunks, and took any close for the end of such a body.

**Fix.** The host no longer sends that header. It ends each connection itself. A bare reset made Python's servers log a traceback for each call, so an orderly end now goes just ahead of it. A body that still has no framing counts only if any JSON in it is complete, and the service then closes a second, empty connection in the ordinary way. A dead one refuses or resets that.

To refuse all such bodies would be sound, but would stop every small service on Python's `http.server`. So one case stays open: a live HTTP/1.0 handler that stops halfway through other text. No client can tell that from a whole response.

**Cost.** A second connection for each response without framing. That one leaves a port in `TIME_WAIT`, which by Linux's defaults bounds such a service on another machine to about 470 calls a second.

**What the fix broke,** as an independent, model-run review found:
- An empty body of a JSON type counted as half, so `http.server`'s 404s failed, and such a health path never succeeded. Now only a call's empty 200 does, since a handler that throws after its head gives just that.
- A service that closed its port and then finished its calls lost their responses. A whole JSON object or list now needs no second connection. Other text still does, since a death looks the same.
- An HTTP/1.1 service that states no length, and closed only when asked, now hangs, as it does for curl. That stays: to ask is what hid Jetty's crashes.

**Tests.** `ServiceConnectionTest.ABodyThatEndsAtTheClose*`, `*.AnEmptyBody*`, `*.WholeJsonCounts*`, and the exact requests in `ServiceRequest.*`. `KnownBugOfServices.*` is expected to fail.
