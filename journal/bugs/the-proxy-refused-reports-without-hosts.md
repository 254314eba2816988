# The proxy refused reports while no host ran

- **Found by** an independent, model-run check of the clients.
- **How it showed.** With all hosts down, a gateway accepted a report, and the proxy refused the same one with `NO_HOST`.
- **Cause.** The library sent reports, like requests, only to gateways that said they were serving.
- **Fix.** If no gateway serves, a report goes to any that answers.
- **Test.** `GatewayChoice.AReportNeedsNoGatewayThatServesButPrefersOne`
