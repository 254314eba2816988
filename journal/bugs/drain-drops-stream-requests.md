# A drain dropped the requests in flight on a busy stream

**Found by** an independent, model-run check of the clients, and another of outside software.

**How it showed.** After SIGTERM a gateway or proxy took requests for 10 s, then exited and left about a dozen without a response.

**Cause.** A plain stream hears nothing of GOAWAY, so the moment without open requests never came.

**Fix.** Once its notice has run out, a draining node refuses new requests with the new reason `DRAINING`. When the rest are answered it ends every
call with `UNAVAILABLE`, and exits only when all is written. Every role's limit on a drain now begins when its last request is due, so long deadlines
fit.

**Tests.** `OneGateway.DrainsThoughAStreamStaysBusy`, `GrpcTest.ADrainEndsAStreamAfterAll*`, `test_sigterm_ends_a_busy_stream_*`.
