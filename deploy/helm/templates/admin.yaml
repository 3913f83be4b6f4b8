{{- if .Values.adminPod }}
{{- $cluster := include "verdict.cluster" . | fromYaml }}
{{- $labels := dict "app.kubernetes.io/name" "verdict-admin" "app.kubernetes.io/instance" .Release.Name | toJson }}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-admin
  labels: {{ include "verdict.labels" . }}
spec:
  selector: {matchLabels: {{ $labels }}}
  template:
    metadata: {labels: {{ $labels }}}
    spec:
      automountServiceAccountToken: false
      {{- include "verdict.podSettings" . | nindent 6 }}
      containers:
        - name: admin
          args: [kubernetes, idle]
          env:
            {{- include "verdict.adminEnv" . | nindent 12 }}
            # Each node by its own name, since the clients' Service leads nowhere while no node is ready.
            - name: VERDICT_ENDPOINTS
              value: {{ join (printf ".%s:7400," $cluster.domain) $cluster.names }}.{{ $cluster.domain }}:7400
          {{- include "verdict.toolSettings" . | nindent 10 }}
          volumeMounts:
            - {name: credential, mountPath: /credential, readOnly: true}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - {name: tmp, emptyDir: {}} # for the copy that an import keeps of its input
        - name: credential
          projected: {sources: {{ include "verdict.clientSources" (dict "release" .Release.Name "client" "admin") }}, defaultMode: 288} # 0440
{{- end }}
