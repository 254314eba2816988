# Three alerts differed from the manual

**Found by** a model-run comparison of the documents.

**How it showed.** `TariffRefusing` and `TariffValueModelFailing` took shares of answers, not of requests, so in an overload the second fired at
any rate of failures. Two hosts of one name raised no alert unless hosts were scraped.

**Cause.** The rules left refusals out, and only the namesakes themselves exported the clash.

**Fix.** Refusals count, and matchers export `tariff_duplicate_hosts`.

**Test.** `deploy/alerts_test.yml`, and `Roll.ShowsNamesakesAmongItsHosts`.
