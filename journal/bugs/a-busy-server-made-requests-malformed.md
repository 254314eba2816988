# A busy model server made sound requests malformed

- **Found by** an independent, model-run trial in front of a mock service.
- **How it showed.** A server turned half of its calls away with `RESOURCE_EXHAUSTED`, and 5% of sound requests got `INVALID_ARGUMENT`. One that shed everything got 17 to 19 calls a request.
- **Cause.** The host blamed a request that failed four times while made-up items passed once, whatever the code. It also repeated each `UNAVAILABLE`, in case its connection had gone stale.
- **Fix.** A busy, late or unavailable run says nothing of its values, and is neither repeated nor blamed. Only a connection that has really closed gets a second call.
  gRPC's error for a large message has the same code, and Triton's for a full queue has another, so those two are told apart by their words.
- **Tests.** `test_a_busy_server_loads*`, `test_a_host_does_not_repeat*`
