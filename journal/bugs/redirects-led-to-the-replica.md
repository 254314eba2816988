# Redirects led callers to the replica's own address

**Found by** an independent, model-run check of Tariff in front of an HTTP service.

**How it showed.** Flask and FastAPI answered `/search` with `Location: http://127.0.0.1:8000/search/`.

**Cause.** The host replaces `Host`, and left `Location` alone.

**Fix.** A `Location` or `Content-Location` on the replica's address becomes relative. At first so did `https://NAME/` from a service at port 80, which would send a caller round in a loop, as a model-run review noted. That now stays, unless a proxy's header told the service that the caller used TLS.

**Tests.** `ServiceConnectionTest.ARedirect*`.
