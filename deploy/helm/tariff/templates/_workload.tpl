{{/*
What all workloads share. Besides `root` and `name`, the dict has the role's `values`, its `command`, the `keys` that it
needs, its `ports` by name, and perhaps `mounts` and `volumes`.
*/}}
{{- define "tariff.pods" -}}
selector:
  matchLabels: {{- include "tariff.selector" . | nindent 4 }}
template:
  metadata:
    labels: {{- include "tariff.selector" . | nindent 6 }}
  spec: {{- mergeOverwrite (include "tariff.pod" . | fromYaml) (default dict .values.pod) | toYaml | nindent 4 }}
{{- end }}

{{- define "tariff.pod" -}}
automountServiceAccountToken: false
# A Service's variables would start with TARIFF_, as the commands' settings do.
enableServiceLinks: false
securityContext: {runAsNonRoot: true, runAsUser: 7400, runAsGroup: 7400, fsGroup: 7400, fsGroupChangePolicy: OnRootMismatch, seccompProfile: {type: RuntimeDefault}}
topologySpreadConstraints:
  - maxSkew: 1
    topologyKey: kubernetes.io/hostname
    whenUnsatisfiable: ScheduleAnyway
    labelSelector:
      matchLabels: {{- include "tariff.selector" . | nindent 8 }}
{{- with .values.sidecars }}
# Native sidecars stop only after the host has drained.
initContainers:
  {{- range . }}
  - {{ merge (dict "restartPolicy" "Always") . | toJson }}
  {{- end }}
{{- end }}
containers:
  - name: tariff
    image: {{ default .root.Values.image .values.image | quote }}
    command: {{ concat .command (list "--certs=/etc/tariff/certs" "--probes=[$(POD_IP)]:7900") | toJson }}
    {{- /* Helm reads every number as a float, which toString would write as 1e+06. */}}
    {{- $args := list }}
    {{- range .values.args }}
    {{- $args = append $args (kindIs "string" . | ternary . (toJson .)) }}
    {{- end }}
    args: {{ toJson $args }}
    env:
      - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
      - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
    ports:
      - {name: probes, containerPort: 7900}
      {{- range $name, $port := .ports }}
      - {name: {{ $name }}, containerPort: {{ $port }}}
      {{- end }}
    # Ten minutes, since a host loads and warms up its models first.
    startupProbe: {httpGet: {path: /live, port: probes}, periodSeconds: 1, failureThreshold: 600}
    livenessProbe: {httpGet: {path: /live, port: probes}, timeoutSeconds: 5, failureThreshold: 6}
    readinessProbe: {httpGet: {path: /ready, port: probes}, periodSeconds: 1}
    resources: {{ default dict .values.resources | toJson }}
    securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
    volumeMounts:
      - {name: certs, mountPath: /etc/tariff/certs, readOnly: true}
      - {name: tmp, mountPath: /tmp}
      {{- range concat (default list .mounts) (default list .values.mounts) }}
      - {{ toJson . }}
      {{- end }}
volumes:
  - {name: tmp, emptyDir: {}}
  - name: certs
    projected:
      defaultMode: 288  # 0440
      sources:
        {{- range .keys }}
        - secret:
            name: {{ get $.root.Values.secrets . }}
            items:
              - {key: tls.crt, path: {{ . }}.crt}
              - {key: tls.key, path: {{ . }}.key}
              {{- if ne . "store" }}
              - {key: ca.crt, path: {{ eq . "store-client" | ternary "store-ca" "ca" }}.crt}
              {{- end }}
        {{- end }}
  {{- range concat (default list .volumes) (default list .values.volumes) }}
  - {{ toJson . }}
  {{- end }}
{{- end }}

{{/* A volume named `data` for each pod of a StatefulSet. The dict may have `claimNotes`, which become its annotations. */}}
{{- define "tariff.claim" -}}
volumeClaimTemplates:
  - metadata:
      name: data
      {{- with .claimNotes }}
      annotations: {{ toJson . }}
      {{- end }}
    spec:
      accessModes: [ReadWriteOnce]
      resources: {requests: {storage: {{ default "1Gi" .values.size }}}}
      {{- with default .root.Values.store.storageClass .values.storageClass }}
      storageClassName: {{ . }}
      {{- end }}
{{- end }}

{{/* Takes the chart's context. What to do if the running coordinators have no volumes, or nothing. */}}
{{- define "tariff.howToClaim" -}}
{{- with lookup "apps/v1" "StatefulSet" .Release.Namespace (print .Release.Name "-coordinator") }}
{{- if not .spec.volumeClaimTemplates -}}
The coordinators have no volumes, so each new pod starts with an empty folder. Run `kubectl -n {{ .metadata.namespace }} delete statefulset {{ .metadata.name }} --cascade=foreground`, and upgrade again at once. The fleet serves meanwhile.
{{- end }}
{{- end }}
{{- end }}

{{/* Members must find each other before any is ready. */}}
{{- define "tariff.headless" -}}
apiVersion: v1
kind: Service
{{ include "tariff.metadata" . }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "tariff.selector" . | nindent 4 }}
  ports:
    {{- range $name, $port := .ports }}
    - {name: {{ $name }}, port: {{ $port }}}
    {{- end }}
{{- end }}

{{- define "tariff.disruptions" -}}
apiVersion: policy/v1
kind: PodDisruptionBudget
{{ include "tariff.metadata" . }}
spec:
  # Rounded up, so one of up to ten.
  maxUnavailable: 10%
  selector:
    matchLabels: {{- include "tariff.selector" . | nindent 6 }}
{{- end }}

{{/*
The replicas that an autoscaled Deployment must go on stating, or nothing. Kubernetes sets a count that is no longer stated
to 1, unless it was applied on the server's side and the autoscaler has since taken it over.
*/}}
{{- define "tariff.keptReplicas" -}}
{{- $name := printf "%s-%s" .root.Release.Name .name }}
{{- with lookup "apps/v1" "Deployment" .root.Release.Namespace $name }}
{{- $autoscaler := lookup "autoscaling/v2" "HorizontalPodAutoscaler" .metadata.namespace $name }}
{{- $stated := or (not $autoscaler) (dig "annotations" "tariff/keeps-replicas" "" .metadata) }}
{{- $applied := false }}
{{- $scaled := false }}
{{- range .metadata.managedFields }}
{{- $applied = or $applied (and (eq .manager "helm") (eq .operation "Apply")) }}
{{- $scaled = or $scaled (eq (get . "subresource") "scale") }}
{{- end }}
{{- if and $stated (not (and $applied $scaled)) }}
{{- max .spec.replicas $.values.autoscaling.minReplicas }}
{{- end }}
{{- end }}
{{- end }}

{{- define "tariff.deployment" -}}
{{- $kept := and .values.autoscaling (include "tariff.keptReplicas" .) -}}
apiVersion: apps/v1
kind: Deployment
{{ include "tariff.metadata" . }}
  {{- if $kept }}
  annotations: {tariff/keeps-replicas: "true"}
  {{- end }}
spec:
  {{- if $kept }}
  replicas: {{ $kept }}
  {{- else if not .values.autoscaling }}
  replicas: {{ required (printf "%s needs replicas or autoscaling" .name) .values.replicas }}
  {{- end }}
  # Time for hosts and callers to find a new pod before an old one goes.
  minReadySeconds: 5
  strategy: {rollingUpdate: {maxSurge: 10%, maxUnavailable: {{ default 0 .unavailable }}}}
  {{- include "tariff.pods" . | nindent 2 }}
---
{{ include "tariff.disruptions" . }}
{{- end }}
