{{- with .Values.store }}
{{- if and .prefix .replicas }}
{{- fail "store.prefix is for an etcd of your own, so store.replicas must be 0" }}
{{- end }}
{{- if .replicas }}
{{- $it := dict "root" $ "name" "store" "values" . "keys" (list "store" "store-client") }}
{{- $_ := set $it "ports" (dict "clients" 7400 "peers" 7401 "guards" 7402) }}
{{- $_ = set $it "mounts" (list (dict "name" "data" "mountPath" "/var/lib/tariff")) }}
{{- $_ = set $it "command" (compact (list "tariff" "store" "run" "--bind=$(POD_IP)" "--data=/var/lib/tariff/store"
      (printf "--listen=$(POD_NAME).%s:7400" (include "tariff.domain" $it))
      (print "--members=" (include "tariff.store" $))
      (ternary "--new" "" .new))) }}
apiVersion: apps/v1
kind: StatefulSet
{{ include "tariff.metadata" $it }}
spec:
  replicas: {{ .replicas }}
  serviceName: {{ $.Release.Name }}-store
  podManagementPolicy: Parallel
  minReadySeconds: 5
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: {{ .size }}}}
        {{- with .storageClass }}
        storageClassName: {{ . }}
        {{- end }}
  {{- include "tariff.pods" $it | nindent 2 }}
---
{{ include "tariff.headless" $it }}
---
{{ include "tariff.disruptions" $it }}
{{- end }}
{{- end }}
