# No alert paged when every gateway was dead

- **Found by** an independent, model-run check of the operator's tools.
- **How it showed.** With no request answered, only a ticket fired, after 30 minutes.
- **Cause.** Traffic that is not heard has no series, so the alert on refusals had nothing to go by.
- **Fix.** Coordinators export `tariff_region_gateways_lost`, and `TariffGatewaysMissing` pages on it.
- **Test.** `FleetMetrics.SayWhenAllGatewaysOfARegionAreSilent`, and `deploy/alerts_test.yml`.
