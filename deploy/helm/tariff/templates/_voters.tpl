{{/*
Takes the chart's context. Kubernetes deletes surplus pods at once, and only then restarts the rest with the new list of
peers. So the voters that stay must be able to remove those that go. This fails if they are no majority. If they would lose
it by restarting, it gives the present replicas, which must run until the new list has rolled out. Otherwise it is empty.
*/}}
{{- define "tariff.keptCoordinators" -}}
{{- $running := lookup "apps/v1" "StatefulSet" .Release.Namespace (print .Release.Name "-coordinator") }}
{{- if gt (int (dig "spec" "replicas" 0 $running)) (int .Values.coordinator.replicas) }}
{{- $listed := list }}
{{- range (first $running.spec.template.spec.containers).command }}
{{- if hasPrefix "--peers=" . }}
{{- $listed = trimPrefix "--peers=" . | splitList "," }}
{{- end }}
{{- end }}
{{- $pods := include "tariff.members" (dict "root" . "name" "coordinator" "port" 7000 "count" $running.spec.replicas) | splitList "," }}
{{- $status := $running.status }}
{{- $rolledOut := and (eq (int $status.observedGeneration) (int $running.metadata.generation)) (eq (get $status "currentRevision") (get $status "updateRevision")) }}
{{- if .Values.store.prefix }}
{{- /* The last to restart is ready before it has heard the others. It is available minReadySeconds later. */}}
{{- $rolledOut = and $rolledOut (eq (int $status.availableReplicas) (int $status.readyReplicas)) }}
{{- end }}
{{- /* Until a list has rolled out, those that it drops may still vote, and those of other regions may not yet. */}}
{{- $voters := and $rolledOut $listed | default (concat $pods $listed | uniq) }}
{{- $wanted := include (ternary "tariff.peers" "tariff.coordinators" $rolledOut) . | splitList "," }}
{{- $staying := 0 }}
{{- $losesVoter := false }}
{{- range $voters }}
{{- $staying = add $staying (has . $wanted | ternary 1 0) }}
{{- $losesVoter = or $losesVoter (and (has . $pods) (not (has . $wanted))) }}
{{- end }}
{{- $majority := add1 (div (len $voters) 2) }}
{{- if and $losesVoter (lt $staying $majority) }}
{{- fail (printf (print "%d of the fleet's %d coordinators are no majority, and could not remove the rest. Lower "
      "coordinator.replicas in smaller steps. Those in coordinator.otherRegions count only once an earlier upgrade that "
      "lists them has rolled out") $staying (len $voters)) }}
{{- end }}
{{- /* Beside plain etcd, a coordinator that restarts needs a majority of the others. */}}
{{- if and $losesVoter .Values.store.prefix (eq $staying $majority) }}
{{- $running.spec.replicas }}
{{- end }}
{{- end }}
{{- end }}
