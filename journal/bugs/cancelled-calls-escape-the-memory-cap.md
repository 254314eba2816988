# Cancelled calls escaped `--memory-mb`

**Found by** an independent, model-run check of the clients.

**How it showed.** A proxy with a cap of 64 MB grew by 374 MB, and a gateway by 147 MB.

**Cause.** A call's memory was given back when it ended, but the proxy kept its requests until their deadline, and a gateway stopped only one request
for each tag.

**Fix.** The end of a call stops all its requests, at both. A large request is also charged what it takes once parsed.

**Tests.** `OneLink.ACancelledRequestLeavesNothing`, `OneGateway.AStreamThatEndsStopsAll*`, `test_the_proxy_drops_*`.
