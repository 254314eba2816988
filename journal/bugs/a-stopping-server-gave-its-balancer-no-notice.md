# A stopping server gave its load balancer no notice

**Found by** an independent, model-run check that followed the manual as a newcomer.

**How it showed.** On SIGTERM the HTTP port closed at once, so `/tariff/health` never said 503. A balancer that checks five times a second lost 8 of about 1,850 requests.

**Cause.** Only gRPC callers were given the half second before a gateway refuses.

**Fix.** The port stays open for 0.4 s of it. It then closes as before, so that nginx tries another gateway and gets no refusal. A balancer that checks more slowly must retry a refused connection.

**Tests.** `HttpFrontTest.ADrainLeavesThePortOpen*`.
