# One, so that a group of five still survives a failure during a drain.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
  labels: {{ include "verdict.labels" . }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{ include "verdict.selector" . }}
