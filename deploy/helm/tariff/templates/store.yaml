{{- with .Values.store }}
{{- if and .prefix .replicas }}
{{- fail "store.prefix is for an etcd of your own, so store.replicas must be 0" }}
{{- end }}
{{- /* Members with different lists ignore each other, so a rolling update would stall, and then end the quorum. */}}
{{- $running := lookup "apps/v1" "StatefulSet" $.Release.Namespace (print $.Release.Name "-store") }}
{{- range dig "spec" "template" "spec" "containers" list $running }}
{{- range .command }}
{{- if hasPrefix "--members=" . }}
{{- $before := trimPrefix "--members=" . | splitList "," | sortAlpha }}
{{- if not (deepEqual $before (include "tariff.store" $ | splitList "," | sortAlpha)) }}
{{- fail (printf (print "the store's members cannot change while they run. Back the store up, stop it in every region with "
      "`kubectl -n %s delete statefulset %s-store --cascade=foreground`, which keeps its volumes, and upgrade again. "
      "See \"Change the store's members\" in docs/kubernetes.md") $.Release.Namespace $.Release.Name) }}
{{- end }}
{{- end }}
{{- end }}
{{- end }}
{{- if .replicas }}
{{- $it := dict "root" $ "name" "store" "values" . "keys" (list "store" "store-client") }}
{{- $_ := set $it "ports" (dict "clients" 7400 "peers" 7401 "guards" 7402) }}
{{- $_ = set $it "mounts" (list (dict "name" "data" "mountPath" "/var/lib/tariff")) }}
{{- $_ = set $it "command" (compact (list "tariff" "store" "run" "--bind=$(POD_IP)" "--data=/var/lib/tariff/store"
      (printf "--listen=$(POD_NAME).%s:7400" (include "tariff.domain" $it))
      (print "--members=" (include "tariff.store" $))
      (ternary "--new" "" .new))) }}
{{- /* A claim cannot change, so Kubernetes itself then rejects other members, also in a rollback. 0.4.0's has no note. */}}
{{- if or (not $running) (first $running.spec.volumeClaimTemplates).metadata.annotations }}
{{- $_ = set $it "claimNotes" (dict "tariff/members" (include "tariff.store" $ | splitList "," | sortAlpha | join ",")) }}
{{- end }}
apiVersion: apps/v1
kind: StatefulSet
{{ include "tariff.metadata" $it }}
spec:
  replicas: {{ .replicas }}
  serviceName: {{ $.Release.Name }}-store
  podManagementPolicy: Parallel
  minReadySeconds: 5
  {{- include "tariff.claim" $it | nindent 2 }}
  {{- include "tariff.pods" $it | nindent 2 }}
---
{{ include "tariff.headless" $it }}
---
{{ include "tariff.disruptions" $it }}
{{- end }}
{{- end }}
