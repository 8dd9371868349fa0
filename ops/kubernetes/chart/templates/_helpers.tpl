{{- define "hearsay.witnesses" -}}
{{ .Release.Name }}.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}:{{ .Values.port }}
{{- end }}

{{- define "hearsay.labels" -}}
app.kubernetes.io/name: hearsay
app.kubernetes.io/instance: {{ .Release.Name }}
{{- end }}

{{/* What the containers of witnesses and agents share. */}}
{{- define "hearsay.container" -}}
image: {{ required "set image to your build of ops/kubernetes/Containerfile" .Values.image | quote }}
# There is no liveness probe, since a restart does not help an agent that waits for witnesses.
securityContext:
  runAsUser: 0 # The kubelet makes host paths for root.
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL], add: [SYS_NICE]}
{{- end }}

{{/* Shell that names the machine after its node, whose name may have 253 characters. */}}
{{- define "hearsay.nameMachine" -}}
export HEARSAY_MACHINE="$NODE"
[ ${#NODE} -le 63 ] || HEARSAY_MACHINE=$(printf %.46s-%.16s "$NODE" "$(printf %s "$NODE" | sha256sum)")
{{- end }}

{{- define "hearsay.keyVolume" -}}
- name: key
  secret: {secretName: {{ .Values.keySecret | quote }}, defaultMode: 256}
{{- end }}
