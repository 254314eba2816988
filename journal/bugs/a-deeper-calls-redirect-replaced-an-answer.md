# A deeper call's redirect replaced a good answer

**Found by** a model-run reading of the code.

**How it showed.** With two calls a request, a service that redirects too deep a request to an error page had that redirect served in place of the baseline.

**Cause.** Only statuses from 400 counted against a depth.

**Fix.** After a 2xx or a 304, a redirect fails the depth. A service whose every answer is a redirect still gets its depth.

**Tests.** `ServiceRanking.ADeeperCallsRedirect*`.
