{{/* The cluster's id, its nodes' names, and the range of ordinals that holds them, from the cluster file. */}}
{{- define "verdict.cluster" -}}
{{- $release := .Release.Name }}
{{- $domain := printf "%s.%s.svc" $release .Release.Namespace }}
{{- $file := fromYaml .Values.clusterFile }}
{{- if not $file.nodes }}
  {{- fail (printf "found the cluster with `verdict init %s-0=%[1]s-0.%s:7400 ...` for five pods, and give its output as --set-file clusterFile=FILE" $release $domain) }}
{{- end }}
{{- $names := list }}
{{- $ordinals := list }}
{{- range $file.nodes }}
  {{- if not (and (regexMatch (printf "^%s-(0|[1-9][0-9]*)$" $release) .name) (eq .address (printf "%s.%s:7400" .name $domain))) }}
    {{- fail (printf "the cluster file has %s=%s, but a node is named after its pod: %s-N=%[3]s-N.%s:7400" .name .address $release $domain) }}
  {{- end }}
  {{- $names = append $names .name }}
  {{- $ordinals = append $ordinals (trimPrefix (print $release "-") .name | atoi) }}
{{- end }}
{{- $first := first $ordinals }}
{{- $last := $first }}
{{- range $ordinals }}
  {{- $first = min $first . }}
  {{- $last = max $last . }}
{{- end }}
id: {{ quote $file.cluster }}
version: {{ int $file.version }}
domain: {{ $domain }}
names: {{ toJson $names }}
first: {{ $first }}
pods: {{ sub $last $first | add1 }}
{{- end }}

{{- define "verdict.selector" -}}
{app.kubernetes.io/name: verdict, app.kubernetes.io/instance: {{ quote .Release.Name }}}
{{- end }}

{{- define "verdict.labels" -}}
{{ include "verdict.selector" . | fromYaml | merge (dict "app.kubernetes.io/managed-by" .Release.Service) | toJson }}
{{- end }}

{{- define "verdict.image" -}}
{{ .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}
{{- end }}

{{- define "verdict.securityContext" -}}
runAsNonRoot: true
runAsUser: 7400
runAsGroup: 7400
readOnlyRootFilesystem: true
allowPrivilegeEscalation: false
capabilities: {drop: [ALL]}
seccompProfile: {type: RuntimeDefault}
{{- end }}

{{/* Without the pin, no command would run while either endpoint is silent. */}}
{{- define "verdict.podEnv" -}}
- name: VERDICT_NODE
  valueFrom: {fieldRef: {fieldPath: metadata.name}}
- name: VERDICT_ENDPOINTS
  value: $(VERDICT_NODE).{{ .Release.Name }}.{{ .Release.Namespace }}.svc:7400,{{ .Release.Name }}-clients.{{ .Release.Namespace }}.svc:7400
- name: VERDICT_CLUSTER
  value: {{ (include "verdict.cluster" . | fromYaml).id | quote }}
{{- end }}

{{/* A container that sees every node's key, and the administrator's. */}}
{{- define "verdict.keyHolder" -}}
image: {{ include "verdict.image" . | quote }}
env:
  {{- include "verdict.podEnv" . | nindent 2 }}
  - {name: VERDICT_CA, value: /keys/admin/ca.crt}
  - {name: VERDICT_CREDENTIAL, value: /keys/admin/tls.crt}
resources: {{ toJson .Values.adminResources }}
securityContext:
  {{- include "verdict.securityContext" . | nindent 2 }}
volumeMounts:
  - {name: keys, mountPath: /keys, readOnly: true}
  - {name: tls, mountPath: /tls}
{{- end }}

{{/* admin is for `kubectl exec`. A node's container asks as pod.observer whether it may stop; no client can have that name. */}}
{{- define "verdict.identities" -}}
{{- range $name, $_ := .Values.clients }}
  {{- if or (eq $name "admin") (not (regexMatch "^[a-z0-9]([-a-z0-9]*[a-z0-9])?$" $name)) }}
    {{- fail (printf "a client cannot be named %q: use small letters, digits and dashes, and not admin" $name) }}
  {{- end }}
{{- end }}
{{- toJson (merge (dict "admin" (dict "admin" true) "pod.observer" (dict "observe" true)) (deepCopy .Values.clients)) }}
{{- end }}

{{- define "verdict.access" -}}
revoked: {{ toJson .Values.revoked }}
identities: {{ include "verdict.identities" . }}
{{- end }}
