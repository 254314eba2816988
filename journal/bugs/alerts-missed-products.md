# Alerts missed products

**Found by** an independent, model-run check of Tariff beside other software, and one of a fleet that several teams share.

**How it showed.** If targets had a label `product`, TariffProductRefusing stayed silent while all requests of a small product were refused. TariffPinned never fired for any product but `default`.

**Cause.** The rule and the dashboard did not restore `exported_product`, and the tests' list of targets' labels lacked `product`. TariffPinned read a gauge of the fleet, which has the pin of `default` alone.

**Fix.** Both alerts read recorded series by product, and the dashboard restores the label. The new gauge `tariff_product_shadow` keeps shadow mode from firing TariffPinned.

**Cost.** The new rules need upgraded coordinators for TariffPinned.

**Tests.** `test_the_alert_rules_*`, `test_every_query_of_the_dashboard_gets_numbers_from_prometheus`.
