{{- /*
Each node has a ReplicaSet of one pod. The pods of a StatefulSet share a template, so each would need every node's key.
A ReplicaSet leaves its pod alone when its template changes, where five Deployments would all restart at once.
The job at the end of this file replaces the pods, one at a time.
*/}}
{{- $cluster := include "verdict.cluster" . | fromYaml }}
{{- $context := pick . "Release" "Values" "Chart" }}
{{- /* The revision is that of no particular node or size, so that no pod is replaced when the cluster grows. */}}
{{- $revision := print (include "verdict.nodePod" (set (set $context "size" 1) "node" "any")) (toJson .Values.podAnnotations) | sha256sum | trunc 10 }}
{{- $_ := set $context "size" (len $cluster.names) }}
{{- range $node := $cluster.names }}
{{- $own := dict "app.kubernetes.io/component" $node }}
---
apiVersion: apps/v1
kind: ReplicaSet
metadata:
  name: {{ $node }}
  labels: {{ include "verdict.labels" $ }}
spec:
  replicas: 1
  selector:
    matchLabels: {{ merge (include "verdict.selector" $ | fromYaml) $own | toJson }}
  template:
    metadata:
      labels: {{ merge (include "verdict.labels" $ | fromJson) $own (dict "verdict-revision" $revision) | toJson }}
      # Velero can copy even a volume in memory, and a counter restored with its data would vouch for it.
      annotations: {{ merge (dict "backup.velero.io/backup-volumes-excludes" "data,rollback-counter,state") $.Values.podAnnotations | toJson }}
    spec:
      {{- include "verdict.nodePod" (set $context "node" $node) | nindent 6 }}
{{- range $volume, $claim := include "verdict.claims" $ | fromYaml }}
{{- /* A claim that Helm did not make is used as it is: a StatefulSet's, or one that was made beforehand to pin a zone. */}}
{{- $existing := lookup "v1" "PersistentVolumeClaim" $.Release.Namespace (print $volume "-" $node) }}
{{- if or (not $existing) (dig "metadata" "annotations" "meta.helm.sh/release-name" "" $existing) }}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: {{ $volume }}-{{ $node }}
  labels: {{ include "verdict.labels" $ }}
  annotations: {helm.sh/resource-policy: keep}
spec:
  accessModes: [ReadWriteOnce]
  resources: {requests: {storage: {{ quote $claim.size }}}}
  {{- with $claim.storageClass }}
  storageClassName: {{ quote . }}
  {{- end }}
{{- end }}
{{- end }}
{{- end }}
{{- $outdated := printf "app.kubernetes.io/name=verdict,app.kubernetes.io/instance=%s,verdict-revision!=%s" .Release.Name $revision }}
{{- $rules := list (dict "resources" (list "pods") "verbs" (list "list")) (dict "resources" (list "pods/eviction") "verbs" (list "create")) }}
---
{{ include "verdict.job" (dict "chart" . "name" "update" "rules" $rules) }}
      containers:
        - name: update
          args: [kubernetes, evict, {{ quote $outdated }}]
          {{- include "verdict.toolSettings" . | nindent 10 }}
