# Gives each pod its name. Nodes must find each other in order to become ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{ include "verdict.labels" . }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{ include "verdict.selector" . }}
  ports:
    - {name: clients, port: 7400}
    - {name: peers, port: 7401}
---
# Leads to any node that is ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-clients
  labels: {{ include "verdict.labels" . }}
spec:
  selector: {{ include "verdict.selector" . }}
  ports:
    - {name: clients, port: 7400, appProtocol: https}
