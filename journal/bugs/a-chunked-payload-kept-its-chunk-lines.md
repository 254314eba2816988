# A chunked request in a payload kept its chunk lines

**Found by** an independent, model-run check of Tariff in front of an HTTP service.

**How it showed.** A gRPC caller's chunked request reached the service with the chunk lines as its body.

**Cause.** The host took all that follows a payload's head for the body, as a gateway packs it. A test expected that.

**Fix.** The host joins the chunks. A payload that does not end with its last one is malformed.

**Tests.** `ServiceRequest.NoPayloadChooses*`.
