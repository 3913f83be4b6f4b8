{{/* The cluster's id and its nodes' names, from the cluster file. */}}
{{- define "verdict.cluster" -}}
{{- $release := .Release.Name }}
{{- $domain := printf "%s.%s.svc" $release .Release.Namespace }}
{{- $file := fromYaml .Values.clusterFile }}
{{- if not $file.nodes }}
  {{- fail (printf "make the cluster file with `verdict init %s-0=%[1]s-0.%s:7400 ...` for five pods, and give its output as --set-file clusterFile=FILE" $release $domain) }}
{{- end }}
{{- $names := list }}
{{- range $file.nodes }}
  {{- if not (and (regexMatch (printf "^%s-(0|[1-9][0-9]*)$" $release) .name) (eq .address (printf "%s.%s:7400" .name $domain))) }}
    {{- fail (printf "the cluster file has %s=%s, but a node is named after its pod: %s-N=%[3]s-N.%s:7400" .name .address $release $domain) }}
  {{- end }}
  {{- $names = append $names .name }}
{{- end }}
id: {{ quote $file.cluster }}
version: {{ int $file.version }}
domain: {{ $domain }}
names: {{ toJson $names }}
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

{{/* What every pod has in common. */}}
{{- define "verdict.podSettings" -}}
enableServiceLinks: false
securityContext: {fsGroup: 7400, fsGroupChangePolicy: OnRootMismatch}
imagePullSecrets: {{ toJson .Values.image.pullSecrets }}
nodeSelector: {{ toJson .Values.nodeSelector }}
tolerations: {{ toJson .Values.tolerations }}
priorityClassName: {{ quote .Values.priorityClassName }}
{{- end }}

{{/* The settings of a container that is no node. */}}
{{- define "verdict.toolSettings" -}}
image: {{ include "verdict.image" . | quote }}
resources: {{ toJson .Values.adminResources }}
securityContext:
  {{- include "verdict.securityContext" . | nindent 2 }}
{{- end }}

{{/* The sources of a client's files: its Secret, and beside ca.crt the revocations, so that it believes no revoked node. */}}
{{- define "verdict.clientSources" -}}
[{secret: {name: {{ .release }}-client-{{ .client }}, items: [{key: tls.crt, path: tls.crt}, {key: tls.key, path: tls.key}, {key: ca.crt, path: ca.crt}]}}, {configMap: {name: {{ .release }}-access, items: [{key: revoked.yaml, path: access.yaml}]}}]
{{- end }}

{{/* The credential names the cluster, so VERDICT_CLUSTER is not needed. */}}
{{- define "verdict.adminEnv" -}}
- {name: VERDICT_CA, value: /credential/ca.crt}
- {name: VERDICT_CREDENTIAL, value: /credential/tls.crt}
{{- end }}

{{/*
Whether the job may found the cluster, if it finds no record: "allowed" or "never". A release that a chart without the
job has installed has run, and has no record. The answer is kept in the ConfigMap, so "never" lasts through later upgrades.
*/}}
{{- define "verdict.founding" -}}
{{- $installed := lookup "v1" "ConfigMap" .Release.Namespace .Release.Name }}
{{- if or .Values.founded (and $installed (ne (get $installed.data "founding") "allowed")) }}never{{ else }}allowed{{ end }}
{{- end }}

{{- define "verdict.identities" -}}
{{- range $name, $_ := .Values.clients }}
  {{- if or (eq $name "admin") (not (regexMatch "^[a-z0-9]([-a-z0-9]*[a-z0-9])?$" $name)) }}
    {{- fail (printf "a client cannot be named %q: use small letters, digits and dashes, and not admin" $name) }}
  {{- end }}
{{- end }}
{{- toJson (merge (dict "admin" (dict "admin" true)) (deepCopy .Values.clients)) }}
{{- end }}

{{- define "verdict.access" -}}
revoked: {{ toJson .Values.revoked }}
identities: {{ include "verdict.identities" . }}
{{- end }}
