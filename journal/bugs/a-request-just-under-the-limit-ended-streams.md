# A request just under 1 MiB ended the library's streams

- **Found by** two independent, model-run checks, of the clients and of the core.
- **How it showed.** A request of 1 MiB less 80 bytes, which a gateway answers directly, got `RANKER_FAILED` or `UNREACHABLE` through the proxy. Another caller of that proxy had 501 of 1,990 requests refused.
  Requests and reports in the last 64 bytes got an error, though a gateway takes them.
- **Cause.** The library left 64 bytes for its own fields, which is enough in a protocol buffer, but it sent a frame, which adds about 100. The gateway ended the stream, and the library sent the request to the next.
- **Fix.** A frame that would be over the limit goes as a protocol buffer. A gateway gives the library's streams 256 bytes beyond the limit, and says so in its reply to a ping.
  A request in the last 64 bytes goes only to a gateway that has said so. Plain streams keep the exact limit.
- **Cost.** While all gateways are of 0.6.0, those last 64 bytes still get an error. The library of 0.6.0 no longer ends a newer gateway's streams (by reading).
- **Tests.** `ClientTest.EverySizeUpToTheLimitIsServed`, `GatewayChoice.ARequestAtTheLimitGoesOnlyWhereItWouldNotEndTheStream`

Two other ways lost on paper. A larger allowance in the library would only have turned more sound requests into errors.
A unary call for such a request needs no added field, but gets no keepalives, so its gateway would have seemed silent.
