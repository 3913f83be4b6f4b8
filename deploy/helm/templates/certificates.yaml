{{- if .Values.tls.certManager }}
{{- $cluster := include "verdict.cluster" . | fromYaml }}
{{- $release := .Release.Name }}
{{- $issuer := .Values.tls.issuerRef | default (dict "kind" "Issuer" "name" $release) | toJson }}
{{- if not .Values.tls.issuerRef }}
apiVersion: cert-manager.io/v1
kind: Issuer
metadata:
  name: {{ $release }}-self-signed
  labels: {{ include "verdict.labels" . }}
spec:
  selfSigned: {}
---
apiVersion: cert-manager.io/v1
kind: Certificate
metadata:
  name: {{ $release }}-authority
  labels: {{ include "verdict.labels" . }}
spec:
  secretName: {{ $release }}-authority
  issuerRef: {kind: Issuer, name: {{ $release }}-self-signed}
  isCA: true
  commonName: verdict {{ $cluster.id }}
  duration: 175200h # twenty years
  # With a new key, nodes whose certificates were renewed would refuse those whose were not.
  privateKey: {algorithm: ECDSA, rotationPolicy: Never}
---
apiVersion: cert-manager.io/v1
kind: Issuer
metadata:
  name: {{ $release }}
  labels: {{ include "verdict.labels" . }}
spec:
  ca: {secretName: {{ $release }}-authority}
{{- end }}
{{- range $cluster.names }}
---
apiVersion: cert-manager.io/v1
kind: Certificate
metadata:
  name: {{ . }}
  labels: {{ include "verdict.labels" $ }}
spec:
  secretName: {{ . }}
  issuerRef: {{ $issuer }}
  commonName: {{ . }}
  uris: ["verdict://{{ $cluster.id }}/node/{{ . }}"]
  dnsNames: [{{ . }}.{{ $cluster.domain }}, {{ $release }}-clients.{{ $.Release.Namespace }}.svc]
  usages: [digital signature, server auth, client auth]
  duration: 8760h # renewed with 120 days left, long before VerdictCertificateExpiring would warn
  privateKey: {algorithm: ECDSA, rotationPolicy: Always} # or a stolen key would outlast its revocation
{{- end }}
{{- range $name, $_ := include "verdict.identities" . | fromJson }}
---
apiVersion: cert-manager.io/v1
kind: Certificate
metadata:
  name: {{ $release }}-client-{{ $name }}
  labels: {{ include "verdict.labels" $ }}
spec:
  secretName: {{ $release }}-client-{{ $name }}
  issuerRef: {{ $issuer }}
  commonName: {{ quote $name }}
  uris: ["verdict://{{ $cluster.id }}/client/{{ $name }}"]
  usages: [digital signature, client auth]
  privateKey: {algorithm: ECDSA, rotationPolicy: Always} # or a stolen key would outlast its revocation
{{- end }}
{{- end }}
