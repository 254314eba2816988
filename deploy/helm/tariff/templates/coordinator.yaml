{{- if and .Values.store.new (not .Values.policy) }}
{{- fail "a new fleet needs its first policy: --set-file policy=policy.toml" }}
{{- end }}
{{- $it := dict "root" . "name" "coordinator" "values" .Values.coordinator "keys" (list "coordinator" "store-client") }}
{{- $_ := set $it "ports" (dict "nodes" 7000 "pages" 7800) }}
{{- $all := include "tariff.peers" . }}
{{- $command := list "tariff" "coordinator" "--listen=[$(POD_IP)]:7000" "--http=[$(POD_IP)]:7800"
      "--data=/var/lib/tariff/coordinator" (print "--region=" .Values.region)
      (printf "--name=%s-$(POD_NAME)" .Values.region)
      (print "--store=" (include "tariff.store" .)) }}
{{- if contains "," $all }}
{{- $command = append $command (print "--peers=" $all) }}
{{- end }}
{{- with .Values.store.prefix }}
{{- $command = append $command (print "--store-prefix=" .) }}
{{- end }}
{{- $_ = set $it "mounts" (list (dict "name" "data" "mountPath" "/var/lib/tariff")) }}
{{- $_ = set $it "volumes" list }}
{{- /* The chart of 0.4.0 claimed no volumes, and Kubernetes adds none to a StatefulSet that exists. */}}
{{- $unclaimed := include "tariff.howToClaim" . }}
{{- if and $unclaimed .Values.store.prefix }}
{{- fail $unclaimed }}
{{- else if $unclaimed }}
{{- $_ = set $it "volumes" (list (dict "name" "data" "emptyDir" dict)) }}
{{- end }}
{{- if .Values.policy }}
{{- $command = append $command "--policy=/etc/tariff/first/policy.toml" }}
{{- $_ = set $it "mounts" (append $it.mounts (dict "name" "policy" "mountPath" "/etc/tariff/first")) }}
{{- $_ = set $it "volumes" (append $it.volumes (dict "name" "policy" "configMap" (dict "name" (print .Release.Name "-coordinator")))) }}
apiVersion: v1
kind: ConfigMap
{{ include "tariff.metadata" $it }}
binaryData:
  policy.toml: {{ b64enc .Values.policy }}
---
{{- end }}
{{- $_ = set $it "command" $command }}
apiVersion: apps/v1
kind: StatefulSet
{{ include "tariff.metadata" $it }}
spec:
  replicas: {{ include "tariff.keptCoordinators" . | default .Values.coordinator.replicas }}
  serviceName: {{ .Release.Name }}-coordinator
  podManagementPolicy: Parallel
  minReadySeconds: 10
  {{- if not $unclaimed }}
  {{- include "tariff.claim" $it | nindent 2 }}
  {{- end }}
  {{- include "tariff.pods" $it | nindent 2 }}
---
{{ include "tariff.headless" $it }}
---
{{ include "tariff.disruptions" $it }}
