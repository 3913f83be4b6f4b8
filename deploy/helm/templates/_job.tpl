{{/*
A job with a service account of its own, up to its pod's containers. It takes the chart's context, a name and the account's rules.

It is no Helm hook. With --wait a hook would run only once the pods are ready, and they are not ready before it has run.
A job cannot be changed, so each upgrade gives it a new name.
*/}}
{{- define "verdict.job" -}}
{{- $name := print .chart.Release.Name "-" .name }}
{{- $labels := include "verdict.labels" .chart -}}
apiVersion: v1
kind: ServiceAccount
metadata: {name: {{ $name }}, labels: {{ $labels }}}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {name: {{ $name }}, labels: {{ $labels }}}
rules:
  {{- range .rules }}
  - {{ set . "apiGroups" (list "") | toJson }}
  {{- end }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {name: {{ $name }}, labels: {{ $labels }}}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ $name }}}
subjects: [{kind: ServiceAccount, name: {{ $name }}, namespace: {{ .chart.Release.Namespace }}}]
---
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ trunc 54 $name }}-{{ list .chart.Release.Revision .chart.Chart.Version .chart.Values | toJson | sha256sum | trunc 8 }}
  labels: {{ $labels }}
spec:
  backoffLimit: 20
  template:
    metadata:
      labels: {app.kubernetes.io/name: verdict-{{ .name }}, app.kubernetes.io/instance: {{ quote .chart.Release.Name }}}
    spec:
      restartPolicy: Never
      serviceAccountName: {{ $name }}
      {{- include "verdict.podSettings" .chart | nindent 6 }}
{{- end }}
