{{- range .Values.proxy.clients }}
{{- if not (hasKey $.Values.clients .) }}
  {{- fail (printf "proxy.clients names %s, which clients does not" .) }}
{{- end }}
---
# The proxy belongs in its caller's pod, which this chart does not own. So here is a patch for that workload.
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ $.Release.Name }}-proxy-{{ . }}
  labels: {{ include "verdict.labels" $ }}
data:
  patch: |
    spec:
      template:
        spec:
          initContainers:
            - name: verdict-proxy
              restartPolicy: Always # a sidecar: it starts before the caller, and stops after it
              image: {{ include "verdict.image" $ | quote }}
              args:
                - proxy
                - --listen=127.0.0.1:7399 # which only the containers of this pod reach
                - --endpoints={{ $.Release.Name }}-clients.{{ $.Release.Namespace }}.svc:7400
                - --ca=/etc/verdict/ca.crt
                - --credential=/etc/verdict/tls.crt
              resources: {requests: {cpu: 100m, memory: 96Mi}, limits: {memory: 256Mi}} # it fits itself to the limit
              securityContext:
                {{- include "verdict.securityContext" $ | nindent 16 }}
              volumeMounts:
                - {name: verdict-credential, mountPath: /etc/verdict, readOnly: true}
          volumes:
            - name: verdict-credential
              projected: {sources: {{ include "verdict.clientSources" (dict "release" $.Release.Name "client" .) }}}
{{- end }}
