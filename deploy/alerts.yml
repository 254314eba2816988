# Prometheus rules. docs/runbook.md has a section for each alert.
#
# Every coordinator exports its own view of the whole fleet, and one that is cut off sees less than the
# rest. So each rule takes the best-informed view: the most hosts, the most spend, the fewest laggards.
groups:
  - name: tariff
    rules:
      # Where a target has a label of the same name as a series, such as `region`, Prometheus renames the series'
      # own to `exported_region`. These rules put it back, so alerts read labels only through them.
      - record: region:tariff_region_refusals_per_second:max
        expr: >-
          max by (region) (label_replace(tariff_region_refusals_per_second, "region", "$1", "exported_region", "(.+)"))
      - record: region:tariff_region_spend_lanes:max
        expr: >-
          max by (region) (label_replace(tariff_region_spend_lanes, "region", "$1", "exported_region", "(.+)"))
      - record: region:tariff_region_budget_lanes:max
        expr: >-
          max by (region) (label_replace(tariff_region_budget_lanes, "region", "$1", "exported_region", "(.+)"))
      - record: region:tariff_region_gateways_lost:min
        expr: >-
          min by (region) (label_replace(tariff_region_gateways_lost, "region", "$1", "exported_region", "(.+)"))
      - record: region:tariff_region_live_matchers:max
        expr: >-
          max by (region) (label_replace(tariff_region_live_matchers, "region", "$1", "exported_region", "(.+)"))
      - record: region_class:tariff_class_live_hosts:max
        expr: >-
          max by (region, class) (label_replace(
            label_replace(tariff_class_live_hosts, "region", "$1", "exported_region", "(.+)"),
            "class", "$1", "exported_class", "(.+)"))
      - record: region_class:tariff_class_hosts:max
        expr: >-
          max by (region, class) (label_replace(
            label_replace(tariff_class_hosts, "region", "$1", "exported_region", "(.+)"),
            "class", "$1", "exported_class", "(.+)"))
      - record: region:tariff_region_version:max
        expr: >-
          max by (region) (label_replace(tariff_region_version, "region", "$1", "exported_region", "(.+)"))
      - record: member:tariff_store_member_up:max
        expr: >-
          max by (member) (label_replace(tariff_store_member_up, "member", "$1", "exported_member", "(.+)"))
      - record: region:tariff_region_fallbacks_per_second:max
        expr: >-
          max by (region) (label_replace(tariff_region_fallbacks_per_second, "region", "$1", "exported_region", "(.+)"))
      - record: scorer_of:tariff_fleet_estimate_ratio:avg
        expr: >-
          avg by (scorer, of) (label_replace(
            label_replace(tariff_fleet_estimate_ratio, "scorer", "$1", "exported_scorer", "(.+)"),
            "of", "$1", "exported_of", "(.+)"))
      - record: product_scorer_of:tariff_product_estimate_ratio:avg
        expr: >-
          avg by (product, scorer, of) (label_replace(label_replace(
            label_replace(tariff_product_estimate_ratio, "product", "$1", "exported_product", "(.+)"),
            "scorer", "$1", "exported_scorer", "(.+)"), "of", "$1", "exported_of", "(.+)"))
      - record: region:tariff_region_stranded_lanes:max
        expr: >-
          max by (region) (label_replace(tariff_region_stranded_lanes, "region", "$1", "exported_region", "(.+)"))
      - record: of:tariff_certificate_expiry_timestamp_seconds:min
        expr: >-
          min by (of) (label_replace(tariff_certificate_expiry_timestamp_seconds, "of", "$1", "exported_of", "(.+)"))
      - record: region:tariff:requests_per_second
        expr: >-
          max by (region) (label_replace(
            tariff_region_answers_per_second + tariff_region_refusals_per_second,
            "region", "$1", "exported_region", "(.+)"))
      - record: product:tariff_product_refusals_per_second:max
        expr: >-
          max by (product) (label_replace(tariff_product_refusals_per_second, "product", "$1", "exported_product", "(.+)"))
      - record: product:tariff:requests_per_second
        expr: >-
          max by (product) (label_replace(
            tariff_product_answers_per_second + tariff_product_refusals_per_second,
            "product", "$1", "exported_product", "(.+)"))
      - record: product:tariff:pinned_outside_shadow
        expr: >-
          max by (product) (label_replace(
            tariff_product_pinned - tariff_product_shadow, "product", "$1", "exported_product", "(.+)"))
      # The signal for an autoscaler. It is absent where a cap or an override binds, since more hosts add nothing there.
      - record: region_class:tariff:lane_worth_per_hour
        expr: >-
          3600e3 * max by (region, class) (label_replace(
            label_replace(tariff_class_plan_price, "region", "$1", "exported_region", "(.+)"),
            "class", "$1", "exported_class", "(.+)"))
          and on (region) label_replace(
            tariff_region_limit{limit=~"demand|host_budget|full_class|scarce_model|hosts_hard_limit"},
            "region", "$1", "exported_region", "(.+)")

      - alert: TariffRefusing
        expr: >-
          region:tariff_region_refusals_per_second:max
          > 0.01 * region:tariff:requests_per_second
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.region }} refuses over 1% of its requests."
          runbook: docs/runbook.md#tariffrefusing
      - alert: TariffProductRefusing
        expr: >-
          (product:tariff_product_refusals_per_second:max > 0.01 * product:tariff:requests_per_second)
          unless on () (region:tariff_region_refusals_per_second:max > 0.01 * region:tariff:requests_per_second)
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Over 1% of the requests for {{ $labels.product }} are refused."
          runbook: docs/runbook.md#tariffproductrefusing
      - alert: TariffRegionOverBudget
        expr: >-
          region:tariff_region_spend_lanes:max
          > 1.05 * region:tariff_region_budget_lanes:max
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.region }} spends over 105% of its budget."
          runbook: docs/runbook.md#tariffregionoverbudget
      - alert: TariffFleetOverBudget
        expr: max(tariff_fleet_spend_lanes) > 1.05 * max(tariff_fleet_budget_lanes)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The fleet spends over 105% of its budget."
          runbook: docs/runbook.md#tarifffleetoverbudget
      - alert: TariffGatewaysMissing
        expr: region:tariff_region_gateways_lost:min == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "All gateways of {{ $labels.region }} are silent."
          runbook: docs/runbook.md#tariffgatewaysmissing
      - alert: TariffHostsMissing
        expr: >-
          sum by (region) (region_class:tariff_class_live_hosts:max)
          < 0.8 * sum by (region) (region_class:tariff_class_hosts:max)
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Over a fifth of the hosts in {{ $labels.region }} are missing."
          runbook: docs/runbook.md#tariffhostsmissing
      - alert: TariffChangeNotInForce
        expr: >-
          region:tariff_region_version:max
          < on () group_left max(tariff_fleet_change_version)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The last change is stored, but not in force in {{ $labels.region }}."
          runbook: docs/runbook.md#tariffchangenotinforce
      - alert: TariffStoreUnreachable
        expr: max(tariff_fleet_reaches_store) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "No coordinator reaches the store."
          runbook: docs/runbook.md#tariffstoreunreachable
      - alert: TariffStoreBehind
        expr: max(tariff_store_behind) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The store has lost versions, and takes no change until it is restored."
          runbook: docs/runbook.md#tariffstorebehind
      - alert: TariffNoPlanner
        expr: max(tariff_planner_elected) == 0 or absent(tariff_planner_elected)
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "No coordinator plans."
          runbook: docs/runbook.md#tariffnoplanner
      - alert: TariffStoreMemberDown
        expr: member:tariff_store_member_up:max == 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The store member {{ $labels.member }} serves no coordinator."
          runbook: docs/runbook.md#tariffstorememberdown
      - alert: TariffOneMatcherLeft
        expr: region:tariff_region_live_matchers:max == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.region }} has only one matcher."
          runbook: docs/runbook.md#tariffonematcherleft
      - alert: TariffHostsEjected
        expr: max(tariff_fleet_ejected_hosts) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Some rankers fail requests that their peers serve."
          runbook: docs/runbook.md#tariffhostsejected
      - alert: TariffLaggards
        expr: min(tariff_fleet_laggards) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "Some nodes are silent or behind."
          runbook: docs/runbook.md#tarifflaggards
      - alert: TariffNodeNotServing
        expr: tariff_serving == 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} runs but takes no work."
          runbook: docs/runbook.md#tariffnodenotserving
      - alert: TariffRetrying
        expr: >-
          sum(rate(tariff_matcher_retries_total[5m]))
          > 0.02 * sum(rate(tariff_matcher_answers_total[5m]))
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Over 2% of requests need a second host."
          runbook: docs/runbook.md#tariffretrying
      - alert: TariffValueModelFailing
        expr: >-
          region:tariff_region_fallbacks_per_second:max
          > 0.05 * region:tariff:requests_per_second
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The value model fails on over 5% of the requests in {{ $labels.region }}."
          runbook: docs/runbook.md#tariffvaluemodelfailing
      - alert: TariffEstimatesOff
        expr: >-
          abs(log2(product_scorer_of:tariff_product_estimate_ratio:avg
            or on () scorer_of:tariff_fleet_estimate_ratio:avg)) > 1
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "The estimated {{ $labels.of }} of {{ with $labels.product }}{{ . }}/{{ end }}{{ $labels.scorer }} is wrong by more than a factor of 2."
          runbook: docs/runbook.md#tariffestimatesoff
      - alert: TariffBudgetStranded
        expr: >-
          region:tariff_region_stranded_lanes:max
          > 0.05 * region:tariff_region_budget_lanes:max
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "Silent matchers hold over 5% of the budget of {{ $labels.region }}."
          runbook: docs/runbook.md#tariffbudgetstranded
      - alert: TariffPinned
        expr: product:tariff:pinned_outside_shadow == 1
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "The product {{ $labels.product }} has been pinned to one depth for an hour."
          runbook: docs/runbook.md#tariffpinned
      - alert: TariffCertificateExpiring
        expr: of:tariff_certificate_expiry_timestamp_seconds:min - time() < 14 * 86400
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "A {{ $labels.of }} certificate, or its authority's, ends in {{ $value | humanizeDuration }}."
          runbook: docs/runbook.md#tariffcertificateexpiring
      - alert: TariffDuplicateIdentity
        expr: tariff_duplicate_identity == 1 or tariff_duplicate_hosts == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Two nodes run under one name: that of {{ $labels.instance }}, or of a host that it feeds."
          runbook: docs/runbook.md#tariffduplicateidentity
