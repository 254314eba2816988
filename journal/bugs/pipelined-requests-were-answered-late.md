# Pipelined requests were answered late

**Found by** an independent, model-run check of Tariff in front of an HTTP service.

**How it showed.** Of 40 requests in one write, the last took 1.4 s at a deadline of 300 ms.

**Cause.** A request that waited behind another was stamped when its turn came.

**Fix.** Waiting input keeps its time of arrival.

**Cost.** A connection still serves one request at a time, so the end of a long pipeline is refused.

**Tests.** `HttpFrontTest.APipelinedRequestsTime*`.
