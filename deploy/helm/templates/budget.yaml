# One pod may be away, so that a group of five still survives a failure during a drain or an update. It is a least number,
# since Kubernetes would work a greatest one out from the pods that exist, and miss a node that has none.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
  labels: {{ include "verdict.labels" . }}
spec:
  minAvailable: {{ sub (len (include "verdict.cluster" . | fromYaml).names) 1 }}
  selector:
    matchLabels: {{ include "verdict.selector" . }}
