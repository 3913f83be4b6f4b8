{{- $cluster := include "verdict.cluster" . | fromYaml }}
{{- /* An old file would delete the pods of present members, and bring back those of removed ones. */}}
{{- with lookup "v1" "ConfigMap" .Release.Namespace .Release.Name }}
  {{- $installed := index .data "cluster.yaml" | fromYaml }}
  {{- if or (ne $installed.cluster $cluster.id) (gt (int $installed.version) (int $cluster.version)) }}
    {{- fail "the cluster file is another cluster's, or older than the one installed; get the present one with `verdict node map`" }}
  {{- end }}
  {{- /* 0.1.0 had no such Secret, and the update would leave a pod unable to start. */}}
  {{- $observer := print $.Release.Name "-client-pod.observer" }}
  {{- if not (or $.Values.tls.certManager (lookup "v1" "Secret" $.Release.Namespace $observer)) }}
    {{- fail (printf "make the Secret %s first, from `verdict certs --client pod.observer`; see Certificates in docs/kubernetes.md" $observer) }}
  {{- end }}
{{- end }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}
  labels: {{ include "verdict.labels" . }}
data:
  cluster.yaml: |
    {{- .Values.clusterFile | trim | nindent 4 }}
    {{- /* The id of 0.1.0 holds no time of init, and each pod would take the file for new. */}}
    {{- if ne (substr 16 24 $cluster.id) "da7ed1d0" }}
    # This cluster has run: empty disks must not found it again.
    {{- end }}
  # For pods of the chart of 0.1.0, until an upgrade has replaced them.
  access.yaml: |
    {{- include "verdict.access" . | nindent 4 }}
---
# A rollback to the chart of 0.1.0 must leave this to the pods that are yet to be replaced. That chart's rights
# have no pod.observer, without which a pod cannot ask whether it may stop.
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-access
  labels: {{ include "verdict.labels" . }}
  annotations: {helm.sh/resource-policy: keep}
data:
  access.yaml: |
    {{- include "verdict.access" . | nindent 4 }}
