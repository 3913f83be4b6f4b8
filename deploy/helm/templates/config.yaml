{{- $cluster := include "verdict.cluster" . | fromYaml }}
{{- /* An old file would delete the pods of present members, and bring back those of removed ones. */}}
{{- with lookup "v1" "ConfigMap" .Release.Namespace .Release.Name }}
  {{- $installed := index .data "cluster.yaml" | fromYaml }}
  {{- if or (ne $installed.cluster $cluster.id) (gt (int $installed.version) (int $cluster.version)) }}
    {{- fail "the cluster file is another cluster's, or older than the one installed; get the present one with `verdict node map`" }}
  {{- end }}
{{- end }}
{{- /* Its pods would go on running, under the same names and on the same volumes as this chart's. */}}
{{- if lookup "apps/v1" "StatefulSet" .Release.Namespace .Release.Name }}
  {{- fail (printf "stop every node first, with `kubectl -n %s delete statefulset %s`, which keeps the volumes; see \"Upgrading from a StatefulSet\" in CHANGELOG.md" .Release.Namespace .Release.Name) }}
{{- end }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}
  labels: {{ include "verdict.labels" . }}
data:
  cluster.yaml: |
    {{- .Values.clusterFile | trim | nindent 4 }}
  founding: {{ include "verdict.founding" . }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-access
  labels: {{ include "verdict.labels" . }}
data:
  access.yaml: |
    {{- include "verdict.access" . | nindent 4 }}
  revoked.yaml: |
    revoked: {{ toJson .Values.revoked }}
