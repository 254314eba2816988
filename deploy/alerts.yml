# Prometheus rules. docs/runbook.md has a section for each alert.
#
# Every coordinator exports its own view of the whole fleet, and one that is cut off sees less than the
# rest. So each rule takes the best-informed view: the most hosts, the most spend, the fewest laggards.
groups:
  - name: tariff
    rules:
      - alert: TariffRefusing
        expr: >-
          max by (region) (tariff_region_refusals_per_second)
          > 0.01 * max by (region) (tariff_region_answers_per_second + tariff_region_refusals_per_second)
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.region }} refuses over 1% of its requests."
          runbook: docs/runbook.md#tariffrefusing
      - alert: TariffRegionOverBudget
        expr: >-
          max by (region) (tariff_region_spend_lanes)
          > 1.05 * max by (region) (tariff_region_budget_lanes)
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
        expr: min by (region) (tariff_region_gateways_lost) == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "All gateways of {{ $labels.region }} are silent."
          runbook: docs/runbook.md#tariffgatewaysmissing
      - alert: TariffHostsMissing
        expr: >-
          sum by (region) (max by (region, class) (tariff_class_live_hosts))
          < 0.8 * sum by (region) (max by (region, class) (tariff_class_hosts))
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Over a fifth of the hosts in {{ $labels.region }} are silent."
          runbook: docs/runbook.md#tariffhostsmissing
      - alert: TariffChangeNotInForce
        expr: >-
          max by (region) (tariff_region_version)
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
      - alert: TariffNoPlanner
        expr: max(tariff_planner_elected) == 0 or absent(tariff_planner_elected)
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "No coordinator plans."
          runbook: docs/runbook.md#tariffnoplanner
      - alert: TariffStoreMemberDown
        expr: max by (member) (tariff_store_member_up) == 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The store member {{ $labels.member }} serves no coordinator."
          runbook: docs/runbook.md#tariffstorememberdown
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
          max by (region) (tariff_region_fallbacks_per_second)
          > 0.05 * max by (region) (tariff_region_answers_per_second + tariff_region_refusals_per_second)
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The value model fails on over 5% of the requests in {{ $labels.region }}."
          runbook: docs/runbook.md#tariffvaluemodelfailing
      - alert: TariffEstimatesOff
        expr: abs(log2(avg by (scorer, of) (tariff_fleet_estimate_ratio))) > 1
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "The estimated {{ $labels.of }} of {{ $labels.scorer }} is wrong by more than a factor of 2."
          runbook: docs/runbook.md#tariffestimatesoff
      - alert: TariffBudgetStranded
        expr: >-
          max by (region) (tariff_region_stranded_lanes)
          > 0.05 * max by (region) (tariff_region_budget_lanes)
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "Silent hosts hold over 5% of the budget of {{ $labels.region }}."
          runbook: docs/runbook.md#tariffbudgetstranded
      - alert: TariffPinned
        expr: max(tariff_fleet_pinned - tariff_fleet_shadow) == 1
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "The fleet has been pinned to one depth for an hour."
          runbook: docs/runbook.md#tariffpinned
      - alert: TariffCertificateExpiring
        expr: min by (of) (tariff_certificate_expiry_timestamp_seconds) - time() < 14 * 86400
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
