# What was not heard showed as zero, or as well

**Found by** a model-run check of the live page in a browser.

**How it showed.** With every gateway stopped, the page and `tariff status` showed 0 refusals and a p99 of 0 under a green header. A silent
region had 0 live hosts, an allowance of 0, 0 requests sent to it, and a green "in force".

**Cause.** Sums over no reports were published as figures.

**Fix.** They are absent, and show as `?`. Partial sums show as lower bounds, with a notice, and nothing is green while part of the fleet is
unheard.

**Test.** `Unheard.TrafficIsUnknownWhileNoGatewayReports`, and `test_the_live_page_shows_what_is_not_heard_as_unknown`.
