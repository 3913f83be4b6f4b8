{{- $cluster := include "verdict.cluster" . | fromYaml }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
  labels: {{ include "verdict.labels" . }}
spec:
  serviceName: {{ .Release.Name }}
  # A node's name is never used twice, so neither is an ordinal: pods join at the top and leave at the bottom.
  ordinals: {start: {{ $cluster.first }}}
  replicas: {{ $cluster.pods }}
  # No node is ready until the others run, so pods started in order would wait for ever.
  podManagementPolicy: Parallel
  updateStrategy: {type: RollingUpdate}
  persistentVolumeClaimRetentionPolicy: {whenDeleted: Retain, whenScaled: Retain}
  selector:
    matchLabels: {{ include "verdict.selector" . }}
  template:
    metadata:
      labels: {{ include "verdict.labels" . }}
      # Velero can copy even a volume in memory, and a rollback counter restored with its data would vouch for it.
      annotations: {{ merge (dict "backup.velero.io/backup-volumes-excludes" "data,rollback-counter,state,tls") .Values.podAnnotations | toJson }}
    spec:
      terminationGracePeriodSeconds: {{ int .Values.terminationGracePeriodSeconds }}
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: {fsGroup: 7400, fsGroupChangePolicy: OnRootMismatch}
      imagePullSecrets: {{ toJson .Values.image.pullSecrets }}
      nodeSelector: {{ toJson .Values.nodeSelector }}
      tolerations: {{ toJson .Values.tolerations }}
      priorityClassName: {{ quote .Values.priorityClassName }}
      {{- if int .Values.zones }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: {{ int .Values.zones }}
          whenUnsatisfiable: DoNotSchedule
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
      # All pods have one template, so each is given every node's key. Only these two containers see them, and they
      # listen on no port. They copy the pod's own for the node: once before it starts, and then whenever it changes.
      initContainers:
        - name: first-keys
          args: [node, copy-keys, "/keys/$(VERDICT_NODE)", /tls]
          {{- include "verdict.keyHolder" . | nindent 10 }}
        - name: admin # for kubectl exec
          restartPolicy: Always # a sidecar: it stops after the node
          args: [node, copy-keys, --follow, "/keys/$(VERDICT_NODE)", /tls]
          {{- include "verdict.keyHolder" . | nindent 10 }}
      containers:
        - name: verdict
          image: {{ include "verdict.image" . | quote }}
          args:
            - serve
            - --cluster=/etc/verdict/cluster.yaml
            - --node=$(VERDICT_NODE)
            - --tls=/tls
            - --data=/data/store
            - --rollback-counter-dir=/rollback-counter
            {{- if .Values.rollbackCounter.ownVolume }}
            - --sync-rollback-counter
            {{- end }}
            - --log-format=json
            {{- range .Values.extraArgs }}
            - {{ quote . }}
            {{- end }}
          env:
            {{- include "verdict.podEnv" . | nindent 12 }}
            - {name: XDG_STATE_HOME, value: /state}
            - {name: VERDICT_CA, value: /etc/verdict/observer/ca.crt}
            - {name: VERDICT_CREDENTIAL, value: /etc/verdict/observer/tls.crt}
          ports:
            - {name: clients, containerPort: 7400}
            - {name: peers, containerPort: 7401}
          readinessProbe:
            httpGet: {scheme: HTTPS, port: clients, path: /readyz}
            periodSeconds: 2
            timeoutSeconds: 3
          # Patient, since an overloaded node may close new connections, and a restart would add to the load.
          livenessProbe:
            httpGet: {scheme: HTTPS, port: clients, path: /livez}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 12
            terminationGracePeriodSeconds: 30
          # A rolling update ignores the disruption budget, and with Parallel may go on while other pods are down.
          lifecycle:
            preStop:
              exec: {command: [verdict, node, wait-to-stop]}
          resources: {{ toJson .Values.resources }}
          securityContext:
            {{- include "verdict.securityContext" . | nindent 12 }}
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
        # On the machine's disk, so that it outlasts a reboot: an empty data volume is then known not to be a new node's.
        - name: state
          emptyDir: {}
        - name: tls
          emptyDir: {medium: Memory, sizeLimit: 8Mi}
        - name: config
          projected:
            defaultMode: 288 # 0440
            sources:
              - configMap:
                  name: {{ .Release.Name }}
                  items:
                    - {key: cluster.yaml, path: cluster.yaml}
              - secret:
                  name: {{ .Release.Name }}-client-pod.observer
                  items:
                    - {key: tls.crt, path: observer/tls.crt}
                    - {key: tls.key, path: observer/tls.key}
                    - {key: ca.crt, path: observer/ca.crt}
        - name: keys
          projected:
            defaultMode: 288 # 0440
            sources:
              - configMap:
                  name: {{ .Release.Name }}-access
                  items:
                    {{- range $cluster.names }}
                    - {key: access.yaml, path: {{ . }}/access.yaml}
                    {{- end }}
              {{- range append $cluster.names "admin" }}
              - secret:
                  name: {{ eq . "admin" | ternary (print $.Release.Name "-client-admin") . }}
                  items:
                    - {key: tls.crt, path: {{ . }}/tls.crt}
                    - {key: tls.key, path: {{ . }}/tls.key}
                    - {key: ca.crt, path: {{ . }}/ca.crt}
              {{- end }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: {{ quote .Values.data.size }}}}
        {{- with .Values.data.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
    {{- if .Values.rollbackCounter.ownVolume }}
    - metadata: {name: rollback-counter}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 1Gi}}
        {{- with .Values.rollbackCounter.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
    {{- end }}
