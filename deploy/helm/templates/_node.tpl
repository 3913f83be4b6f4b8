{{/* The pod of a node. It takes the chart's context, with the node's name added as .node, and the number of nodes as .size. */}}
{{- define "verdict.nodePod" -}}
# These two give it its address in the cluster file, whatever the pod is called.
hostname: {{ .node }}
subdomain: {{ .Release.Name }}
automountServiceAccountToken: false
{{ include "verdict.podSettings" . }}
{{- if int .Values.zones }}
topologySpreadConstraints:
  # While there are fewer zones than minDomains, maxSkew is simply the most pods that a zone may hold. A true skew would count a
  # dead zone as empty, and then keep a replaced pod out of every sound zone.
  - topologyKey: topology.kubernetes.io/zone
    maxSkew: {{ divf .size (int .Values.zones) | ceil | int }}
    minDomains: 1000
    whenUnsatisfiable: DoNotSchedule
    labelSelector:
      matchLabels: {{ include "verdict.selector" . }}
  - topologyKey: topology.kubernetes.io/zone
    maxSkew: 1
    whenUnsatisfiable: ScheduleAnyway
    labelSelector:
      matchLabels: {{ include "verdict.selector" . }}
{{- end }}
{{- if .Values.onePodPerMachine }}
affinity:
  podAntiAffinity:
    requiredDuringSchedulingIgnoredDuringExecution:
      - topologyKey: kubernetes.io/hostname
        labelSelector:
          matchLabels: {{ include "verdict.selector" . }}
{{- end }}
containers:
  - name: verdict
    image: {{ include "verdict.image" . | quote }}
    args:
      - serve
      - --cluster=/etc/verdict/cluster.yaml
      - --node={{ .node }}
      - --tls=/tls
      - --data=/data/store
      - --rollback-counter-dir=/rollback-counter
      {{- if .Values.rollbackCounter.ownVolume }}
      - --sync-rollback-counter
      {{- else }}
      - --drain-at-stop
      {{- end }}
      {{- with ((.Values.resources).requests).cpu }}
      {{- $cpu := toString . }}
      - --cores={{ divf (trimSuffix "m" $cpu) (ternary 1000 1 (hasSuffix "m" $cpu)) | ceil | int }}
      {{- end }}
      - --log-format=json
      {{- range .Values.extraArgs }}
      - {{ quote . }}
      {{- end }}
    env:
      - {name: XDG_STATE_HOME, value: /state}
    ports:
      - {name: clients, containerPort: 7400}
      - {name: peers, containerPort: 7401}
    # Not /readyz, which one stopped group can fail at every pod, though they serve the other groups.
    readinessProbe:
      httpGet: {scheme: HTTPS, port: clients, path: /votingz}
      periodSeconds: 2
      timeoutSeconds: 3
    # Patient, since an overloaded node may close new connections, and a restart would add to the load.
    livenessProbe:
      httpGet: {scheme: HTTPS, port: clients, path: /livez}
      periodSeconds: 10
      timeoutSeconds: 5
      failureThreshold: 12
      terminationGracePeriodSeconds: 30
    resources: {{ toJson .Values.resources }}
    securityContext:
      {{- include "verdict.securityContext" . | nindent 6 }}
    volumeMounts:
      - {name: data, mountPath: /data}
      - {name: rollback-counter, mountPath: /rollback-counter}
      - {name: state, mountPath: /state}
      - {name: config, mountPath: /etc/verdict, readOnly: true}
      - {name: tls, mountPath: /tls, readOnly: true}
volumes:
  {{- if not .Values.rollbackCounter.ownVolume }}
  - name: rollback-counter
    emptyDir: {medium: Memory, sizeLimit: 1Mi}
  {{- end }}
  - name: config
    configMap: {name: {{ .Release.Name }}}
  - name: tls
    projected:
      defaultMode: 288 # 0440
      sources:
        - configMap:
            name: {{ .Release.Name }}-access
            items:
              - {key: access.yaml, path: access.yaml}
        - secret:
            name: {{ .node }}
            items:
              - {key: tls.crt, path: tls.crt}
              - {key: tls.key, path: tls.key}
              - {key: ca.crt, path: ca.crt}
  {{- range $volume, $_ := include "verdict.claims" . | fromYaml }}
  - name: {{ $volume }}
    persistentVolumeClaim: {claimName: {{ $volume }}-{{ $.node }}}
  {{- end }}
{{- end }}

{{/* The volumes that each node claims. The lasting counter is in state, which must outlast the pod, and be apart from the data. */}}
{{- define "verdict.claims" -}}
data: {{ toJson .Values.data }}
state: {size: 1Gi, storageClass: {{ .Values.state.storageClass | default .Values.data.storageClass | quote }}}
{{- if .Values.rollbackCounter.ownVolume }}
rollback-counter: {size: 1Gi, storageClass: {{ quote .Values.rollbackCounter.storageClass }}}
{{- end }}
{{- end }}
