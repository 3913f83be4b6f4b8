{{- /*
Founds the cluster, once. Its record is a ConfigMap that the job makes and Helm does not own, so it outlasts the volumes
and the release. At each upgrade the job runs again, and founds nothing.
*/}}
{{- $record := print .Release.Name "-founders-" (include "verdict.cluster" . | fromYaml).id }}
{{- /* Kubernetes cannot limit "create" to one name. */}}
{{- $create := dict "resources" (list "configmaps") "verbs" (list "create") }}
{{- $keep := dict "resources" (list "configmaps") "verbs" (list "get" "update") "resourceNames" (list $record) }}
{{ include "verdict.job" (dict "chart" . "name" "bootstrap" "rules" (list $create $keep)) }}
      containers:
        - name: bootstrap
          args:
            - kubernetes
            - bootstrap
            - --cluster=/etc/verdict/cluster.yaml
            - --record-only={{ eq (include "verdict.founding" .) "never" }}
            - {{ $record }}
          env:
            {{- include "verdict.adminEnv" . | nindent 12 }}
          {{- include "verdict.toolSettings" . | nindent 10 }}
          volumeMounts:
            - {name: config, mountPath: /etc/verdict, readOnly: true}
            - {name: credential, mountPath: /credential, readOnly: true}
      volumes:
        - name: config
          configMap: {name: {{ .Release.Name }}}
        - name: credential
          projected: {sources: {{ include "verdict.clientSources" (dict "release" .Release.Name "client" "admin") }}, defaultMode: 288} # 0440
