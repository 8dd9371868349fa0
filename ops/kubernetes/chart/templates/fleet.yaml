apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "hearsay.labels" . | nindent 4 }}
data:
  fleet.toml: |
    format = 1
    id = "{{ printf "%s/%s" .Release.Namespace .Release.Name | sha256sum | trunc 16 }}"
    key_file = "/etc/hearsay-key/fleet.key"
    state_dir = "/var/lib/hearsay"
    run_dir = "/run/hearsay"

    [access]
    agent_user = "0"
    worker_group = "{{ int .Values.workerGroup }}"

    [settings]
    {{- range $key, $value := .Values.settings }}
    {{ $key }} = {{ $value | quote }}
    {{- end }}

    [machines]
    {{- range until 5 }}
    {{- $name := printf "%s-%d" $.Release.Name . }}
    {{ $name }} = { id = {{ . }}, address = "{{ $name }}.{{ include "hearsay.witnesses" $ }}", listen = "[::]:{{ $.Values.port }}", metrics = "[::]:{{ $.Values.metricsPort }}", witness = true }
    {{- end }}

    [workers]
