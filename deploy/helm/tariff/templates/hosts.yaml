{{- range $class, $values := .Values.hosts }}
{{- $name := print "host-" (regexReplaceAll "[^a-z0-9]" (lower $class) "-") }}
{{- /* Old pods may go first, since a cluster seldom has spare accelerators. */}}
{{- $count := int (dig "autoscaling" "minReplicas" $values.replicas $values) }}
{{- $it := dict "root" $ "name" $name "values" $values "keys" (list "host") "unavailable" (div (add $count 8) 10) }}
{{- $_ := set $it "command" (list "tariff-host" "--name=$(POD_NAME)"
      (print "--region=" $.Values.region)
      (print "--class=" $class)
      (print "--lanes=" (default 1 $values.lanes))
      (print "--coordinators=" (include "tariff.coordinators" $))
      (printf "--matchers=%s:7100" (include "tariff.domain" (dict "root" $ "name" "matcher")))) }}
---
{{ include "tariff.deployment" $it }}
{{- with $values.autoscaling }}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
{{ include "tariff.metadata" $it }}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: {{ $.Release.Name }}-{{ $name }}}
  minReplicas: {{ .minReplicas }}
  maxReplicas: {{ .maxReplicas }}
  metrics:
    - type: External
      external:
        metric:
          name: tariff_lane_worth_per_hour
          selector: {matchLabels: {region: {{ quote $.Values.region }}, class: {{ quote $class }}}}
        target: {type: Value, value: {{ quote .laneCostPerHour }}}
  # A price does not fall in proportion to the hosts added, so go in small steps.
  behavior:
    scaleUp: {stabilizationWindowSeconds: 60, policies: [{type: Percent, value: 20, periodSeconds: 60}]}
    scaleDown: {policies: [{type: Percent, value: 10, periodSeconds: 120}]}
{{- end }}
{{- end }}
