{{- if and (not .Values.matcher.replicas) (or .Values.gateway.replicas .Values.hosts) }}
{{- fail "gateways and hosts need a matcher, so matcher.replicas must be at least 1" }}
{{- end }}
{{- $shared := list "--http=[$(POD_IP)]:7800" (print "--region=" .Values.region)
      (print "--coordinators=" (include "tariff.coordinators" .)) }}

{{- $matcher := dict "root" . "name" "matcher" "values" .Values.matcher "keys" (list "router") }}
{{- $_ := set $matcher "ports" (dict "nodes" 7100 "pages" 7800) }}
{{- $_ = set $matcher "command" (concat (list "tariff" "matcher" "--listen=[$(POD_IP)]:7100") $shared) }}
{{ include "tariff.deployment" $matcher }}
---
{{ include "tariff.headless" $matcher }}
---
{{- $gateway := dict "root" . "name" "gateway" "values" .Values.gateway "keys" (list "router") }}
{{- $_ = set $gateway "ports" (dict "grpc" 7200 "pages" 7800) }}
{{- $_ = set $gateway "command" (concat (list "tariff" "gateway" "--listen=[$(POD_IP)]:7200" "--tls"
      (printf "--seeds=%s:7100" (include "tariff.domain" $matcher))) $shared) }}
{{ include "tariff.deployment" $gateway }}
---
# Headless, so that a caller sees each gateway, and is not tied to one by its connection.
apiVersion: v1
kind: Service
{{ include "tariff.metadata" $gateway }}
spec:
  clusterIP: None
  selector: {{- include "tariff.selector" $gateway | nindent 4 }}
  ports:
    - {name: grpc, port: 7200}
    - {name: pages, port: 7800}
