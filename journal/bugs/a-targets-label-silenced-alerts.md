# A target's label silenced alerts

**Found by** an independent, model-run check of 0.3.0 on real processes.

**How it showed.** Where Prometheus labelled each target with its `region`, a region without hosts raised no alert.

**Cause.** Prometheus keeps the target's label and renames the series' own to `exported_region`. Each rule then took the best of all regions. `class`, `member`, `scorer` and `of`
could clash alike.

**Fix.** Recording rules put the series' own labels back, and the alerts read those. Renaming the labels would have broken users' queries, and `honor_labels` is only advice.

**Tests.** `test_the_alert_rules_hold_where_targets_have_labels_of_the_same_names` runs every test of the rules again with all five labels clashing.
