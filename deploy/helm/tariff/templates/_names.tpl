{{/* Each of these takes a dict: `root` is the chart's context, and `name` the workload's, such as `store`. */}}

{{- define "tariff.selector" -}}
app.kubernetes.io/name: tariff
app.kubernetes.io/instance: {{ .root.Release.Name | quote }}
app.kubernetes.io/component: {{ .name }}
{{- end }}

{{- define "tariff.metadata" -}}
metadata:
  name: {{ .root.Release.Name }}-{{ .name }}
  labels: {{- include "tariff.selector" . | nindent 4 }}
{{- end }}

{{- define "tariff.domain" -}}
{{ .root.Release.Name }}-{{ .name }}.{{ .root.Release.Namespace }}.svc.{{ .root.Values.clusterDomain }}
{{- end }}

{{/* Each pod of a StatefulSet at `port`, and then `others`, with commas between. `count` overrides its replicas. */}}
{{- define "tariff.members" -}}
{{- $all := list }}
{{- range until (int (default (get .root.Values .name).replicas .count)) }}
{{- $all = append $all (printf "%s-%s-%d.%s:%d" $.root.Release.Name $.name . (include "tariff.domain" $) $.port) }}
{{- end }}
{{- concat $all (default list .others) | join "," }}
{{- end }}

{{/* These take the chart's context. */}}
{{- define "tariff.coordinators" -}}
{{ include "tariff.members" (dict "root" . "name" "coordinator" "port" 7000) }}
{{- end }}

{{- define "tariff.peers" -}}
{{ include "tariff.members" (dict "root" . "name" "coordinator" "port" 7000 "others" .Values.coordinator.otherRegions) }}
{{- end }}

{{- define "tariff.store" -}}
{{- $members := include "tariff.members" (dict "root" . "name" "store" "port" 7400 "others" .Values.store.otherMembers) }}
{{- required "store.otherMembers must name the store, since store.replicas is 0" $members }}
{{- end }}
