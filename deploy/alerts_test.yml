# promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
tests:
  - name: a healthy fleet is quiet, though one coordinator is cut off from it
    interval: 1m
    input_series:
      - {series: 'tariff_planner_elected{instance="a"}', values: 1x90}
      - {series: 'tariff_planner_elected{instance="b"}', values: 0x90}
      - {series: 'tariff_fleet_reaches_store{instance="a"}', values: 1x90}
      - {series: 'tariff_fleet_reaches_store{instance="b"}', values: 0x90}
      - {series: 'tariff_store_member_up{instance="a", member="m"}', values: 1x90}
      - {series: 'tariff_store_member_up{instance="b", member="m"}', values: 0x90}
      - {series: 'tariff_region_live_matchers{instance="a", region="east"}', values: 2x90}
      - {series: 'tariff_region_live_matchers{instance="b", region="east"}', values: 1x90}
      - {series: tariff_fleet_ejected_hosts, values: 0x20 1x2 0x67}
      - {series: 'tariff_fleet_laggards{instance="a"}', values: 0x90}
      - {series: 'tariff_fleet_laggards{instance="b"}', values: 9x90}
      - {series: 'tariff_fleet_change_version{instance="a"}', values: 7x90}
      - {series: 'tariff_fleet_change_version{instance="b"}', values: 3x90}
      - {series: 'tariff_region_version{instance="a", region="east"}', values: 8x90}
      - {series: 'tariff_region_version{instance="b", region="east"}', values: 3x90}
      - {series: 'tariff_region_gateways_lost{instance="a", region="east"}', values: 0x90}
      - {series: 'tariff_region_gateways_lost{instance="b", region="east"}', values: 1x90}
      - {series: 'tariff_class_hosts{instance="b", region="east", class="gen1"}', values: 10x90}
      - {series: 'tariff_class_live_hosts{instance="a", region="east", class="gen1"}', values: 9x90}
      - {series: 'tariff_class_live_hosts{instance="b", region="east", class="gen1"}', values: 0x90}
      - {series: 'tariff_region_answers_per_second{region="east"}', values: 1000x90}
      - {series: 'tariff_region_refusals_per_second{region="east"}', values: 5x90}
      - {series: 'tariff_region_fallbacks_per_second{region="east"}', values: 5x90}
      - {series: 'tariff_region_spend_lanes{region="east"}', values: 104x90}
      - {series: 'tariff_region_budget_lanes{region="east"}', values: 100x90}
      - {series: 'tariff_region_stranded_lanes{region="east"}', values: 1x90}
      - {series: tariff_fleet_spend_lanes, values: 104x90}
      - {series: tariff_fleet_budget_lanes, values: 100x90}
      - {series: 'tariff_fleet_estimate_ratio{scorer="large", of="gain"}', values: 0.6x90}
      - {series: tariff_matcher_answers_total, values: 0+1000x90}
      - {series: tariff_matcher_retries_total, values: 0+10x90}
      - {series: tariff_serving, values: 1x90}
      - {series: 'tariff_product_pinned{product="ads"}', values: 1x90}
      - {series: 'tariff_product_shadow{product="ads"}', values: 1x90}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 90m, exp_samples: []}

  - name: every alert fires on its own symptom
    interval: 1m
    input_series:
      - {series: tariff_planner_elected, values: 0x90}
      - {series: tariff_fleet_reaches_store, values: 0x90}
      - {series: tariff_store_behind, values: 1x90}
      - {series: 'tariff_store_member_up{member="m"}', values: 0x90}
      - {series: tariff_fleet_laggards, values: 1x90}
      - {series: tariff_fleet_ejected_hosts, values: 1x90}
      - {series: 'tariff_region_live_matchers{region="east"}', values: 1x90}
      - {series: tariff_fleet_change_version, values: 7x90}
      - {series: 'tariff_region_version{region="east"}', values: 6x90}
      - {series: 'tariff_region_version{region="west"}', values: 7x90}
      - {series: 'tariff_class_hosts{region="east", class="gen1"}', values: 10x90}
      - {series: 'tariff_class_live_hosts{region="east", class="gen1"}', values: 7x90}
      - {series: 'tariff_region_gateways_lost{region="west"}', values: 1x90}
      - {series: 'tariff_region_answers_per_second{region="east"}', values: 0x90}
      - {series: 'tariff_region_refusals_per_second{region="east"}', values: 50x90}
      - {series: 'tariff_region_answers_per_second{region="west"}', values: 1000x90}
      - {series: 'tariff_region_refusals_per_second{region="west"}', values: 0x90}
      - {series: 'tariff_region_fallbacks_per_second{region="west"}', values: 60x90}
      - {series: 'tariff_region_spend_lanes{region="east"}', values: 106x90}
      - {series: 'tariff_region_budget_lanes{region="east"}', values: 100x90}
      - {series: 'tariff_region_stranded_lanes{region="east"}', values: 6x90}
      - {series: tariff_fleet_spend_lanes, values: 106x90}
      - {series: tariff_fleet_budget_lanes, values: 100x90}
      - {series: 'tariff_fleet_estimate_ratio{scorer="large", of="gain"}', values: 0.4x90}
      - {series: tariff_matcher_answers_total, values: 0+1000x90}
      - {series: tariff_matcher_retries_total, values: 0+30x90}
      - {series: tariff_serving, values: 0x90}
      - {series: 'tariff_product_pinned{product="ads"}', values: 1x90}
      - {series: 'tariff_product_shadow{product="ads"}', values: 0x90}
    promql_expr_test:
      - expr: count by (alertname, region) (ALERTS{alertstate="firing"})
        eval_time: 90m
        exp_samples:
          - {labels: '{alertname="TariffRefusing", region="east"}', value: 1}
          - {labels: '{alertname="TariffRegionOverBudget", region="east"}', value: 1}
          - {labels: '{alertname="TariffOneMatcherLeft", region="east"}', value: 1}
          - {labels: '{alertname="TariffFleetOverBudget"}', value: 1}
          - {labels: '{alertname="TariffGatewaysMissing", region="west"}', value: 1}
          - {labels: '{alertname="TariffHostsMissing", region="east"}', value: 1}
          - {labels: '{alertname="TariffChangeNotInForce", region="east"}', value: 1}
          - {labels: '{alertname="TariffStoreUnreachable"}', value: 1}
          - {labels: '{alertname="TariffStoreBehind"}', value: 1}
          - {labels: '{alertname="TariffNoPlanner"}', value: 1}
          - {labels: '{alertname="TariffStoreMemberDown"}', value: 1}
          - {labels: '{alertname="TariffHostsEjected"}', value: 1}
          - {labels: '{alertname="TariffLaggards"}', value: 1}
          - {labels: '{alertname="TariffNodeNotServing"}', value: 1}
          - {labels: '{alertname="TariffRetrying"}', value: 1}
          - {labels: '{alertname="TariffValueModelFailing", region="west"}', value: 1}
          - {labels: '{alertname="TariffEstimatesOff"}', value: 1}
          - {labels: '{alertname="TariffBudgetStranded", region="east"}', value: 1}
          - {labels: '{alertname="TariffPinned"}', value: 1}

  - name: shares are of all requests, answered or not
    interval: 1m
    input_series:
      - {series: tariff_planner_elected, values: 1x20}
      - {series: 'tariff_region_answers_per_second{region="east"}', values: 100x20}
      - {series: 'tariff_region_refusals_per_second{region="east"}', values: 900x20}
      - {series: 'tariff_region_fallbacks_per_second{region="east"}', values: 10x20}
      - {series: 'tariff_region_answers_per_second{region="west"}', values: 9901x20}
      - {series: 'tariff_region_refusals_per_second{region="west"}', values: 100x20}
    promql_expr_test:
      - expr: count by (alertname, region) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="TariffRefusing", region="east"}', value: 1}

  - name: a small product's refusals page, though the region's do not
    interval: 1m
    input_series:
      - {series: tariff_planner_elected, values: 1x20}
      - {series: 'tariff_region_answers_per_second{region="east"}', values: 9000x20}
      - {series: 'tariff_region_refusals_per_second{region="east"}', values: 5x20}
      - {series: 'tariff_product_answers_per_second{product="ads"}', values: 0x20}
      - {series: 'tariff_product_refusals_per_second{product="ads"}', values: 5x20}
      - {series: 'tariff_product_answers_per_second{product="feed"}', values: 9000x20}
      - {series: 'tariff_product_refusals_per_second{product="feed"}', values: 0x20}
    promql_expr_test:
      - expr: count by (alertname, product) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="TariffProductRefusing", product="ads"}', value: 1}

  - name: each class, member and scorer counts by itself
    interval: 1m
    input_series:
      - {series: tariff_planner_elected, values: 1x40}
      - {series: 'tariff_class_hosts{region="east", class="gen1"}', values: 10x40}
      - {series: 'tariff_class_hosts{region="east", class="gen2"}', values: 10x40}
      - {series: 'tariff_class_live_hosts{region="east", class="gen1"}', values: 10x40}
      - {series: 'tariff_class_live_hosts{region="east", class="gen2"}', values: 0x40}
      - {series: 'tariff_store_member_up{member="up"}', values: 1x40}
      - {series: 'tariff_store_member_up{member="down"}', values: 0x40}
      - {series: 'tariff_fleet_estimate_ratio{scorer="large", of="gain"}', values: 0.4x40}
      - {series: 'tariff_fleet_estimate_ratio{scorer="large", of="cost"}', values: 1x40}
      - {series: 'tariff_fleet_estimate_ratio{scorer="light", of="gain"}', values: 1x40}
    promql_expr_test:
      - expr: count by (alertname, region, member, scorer, of) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="TariffHostsMissing", region="east"}', value: 1}
          - {labels: '{alertname="TariffStoreMemberDown", member="down"}', value: 1}
          - {labels: '{alertname="TariffEstimatesOff", scorer="large", of="gain"}', value: 1}

  - name: any product's wrong estimate is noticed
    interval: 1m
    input_series:
      - {series: tariff_planner_elected, values: 1x40}
      - {series: 'tariff_fleet_estimate_ratio{scorer="large", of="cost"}', values: 1x40}
      - {series: 'tariff_product_estimate_ratio{product="default", scorer="large", of="cost"}', values: 1x40}
      - {series: 'tariff_product_estimate_ratio{product="ads", scorer="large", of="cost"}', values: 2.5x40}
    promql_expr_test:
      - expr: count by (alertname, product) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="TariffEstimatesOff", product="ads"}', value: 1}

  - name: two hosts of one name are noticed though no host is scraped
    interval: 1m
    input_series:
      - {series: tariff_planner_elected, values: 1x20}
      - {series: 'tariff_duplicate_identity{instance="matcher"}', values: 0x20}
      - {series: 'tariff_duplicate_hosts{instance="matcher"}', values: 1x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="TariffDuplicateIdentity"}', value: 1}

  - name: the loss of every coordinator is noticed
    interval: 1m
    input_series:
      - {series: tariff_planner_elected, values: 1 1 stale}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="TariffNoPlanner"}', value: 1}

  - name: a certificate's end is announced two weeks ahead
    interval: 1m
    input_series:
      - {series: 'tariff_certificate_expiry_timestamp_seconds{of="host"}', values: 1200000x20}
      - {series: 'tariff_certificate_expiry_timestamp_seconds{of="router"}', values: 1300000x20}
    promql_expr_test:
      - expr: count by (of) (ALERTS{alertname="TariffCertificateExpiring", alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{of="host"}', value: 1}

  - name: only a lasting duplicate is reported
    interval: 1m
    input_series:
      - {series: 'tariff_duplicate_identity{instance="a"}', values: 1x9}
      - {series: 'tariff_duplicate_identity{instance="b"}', values: 0x7 1 1}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TariffDuplicateIdentity", alertstate="firing"})
        eval_time: 9m
        exp_samples:
          - {labels: '{instance="a"}', value: 1}
  - name: an autoscaler gets a signal only where more hosts would be used
    interval: 1m
    input_series:
      - {series: 'tariff_class_plan_price{region="east", class="gen2"}', values: 0.5x5}
      - {series: 'tariff_class_plan_price{region="west", class="gen2"}', values: 2x5}
      - {series: 'tariff_region_limit{region="east", limit="host_budget"}', values: 1x5}
      - {series: 'tariff_region_limit{region="west", limit="region_budget"}', values: 1x5}
    promql_expr_test:
      - expr: region_class:tariff:lane_worth_per_hour
        eval_time: 3m
        exp_samples:
          - {labels: 'region_class:tariff:lane_worth_per_hour{region="east", class="gen2"}', value: 1800000}
