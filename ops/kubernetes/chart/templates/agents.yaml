{{- range .Values.agents.pools }}
---
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: {{ $.Release.Name }}-{{ .name }}
  labels: {{- include "hearsay.labels" $ | nindent 4 }}
spec:
  minReadySeconds: 5
  updateStrategy:
    # A node's run folder has room for one agent at a time.
    rollingUpdate: {maxSurge: 0, maxUnavailable: 5%}
  selector:
    matchLabels: {{- include "hearsay.labels" $ | nindent 6 }}
      app.kubernetes.io/component: agent-{{ .name }}
  template:
    metadata:
      labels: {{- include "hearsay.labels" $ | nindent 8 }}
        app.kubernetes.io/component: agent-{{ .name }}
    spec:
      # The machine then keeps its address when the pod is replaced.
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      automountServiceAccountToken: false
      imagePullSecrets: {{ toJson $.Values.imagePullSecrets }}
      nodeSelector: {{ toJson (.nodeSelector | default dict) }}
      tolerations: {{ toJson $.Values.agents.tolerations }}
      priorityClassName: {{ $.Values.agents.priorityClassName | quote }}
      terminationGracePeriodSeconds: 60
      containers:
        - name: agent
          {{- include "hearsay.container" $ | nindent 10 }}
          command:
            - hearsay
            - agent
            - --join={{ include "hearsay.witnesses" $ }}
            - --key=/etc/hearsay-key/fleet.key
            - --state-dir=/var/lib/hearsay
            - --metrics=[::]:{{ $.Values.metricsPort }}
            {{- with .zone }}
            - --zone={{ . }}
            {{- end }}
            {{- if .shortLived }}
            - --short-lived
            {{- end }}
          env:
            - name: HEARSAY_MACHINE
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
          lifecycle:
            # A drained node leaves the fleet. One with workers or queues refuses, and so stays.
            preStop:
              exec:
                command: [sh, -c, "hearsay leave --timeout 45s || true"]
          volumeMounts:
            - {name: key, mountPath: /etc/hearsay-key, readOnly: true}
            - {name: run, mountPath: /run/hearsay}
            - {name: state, mountPath: /var/lib/hearsay}
      volumes:
        {{- include "hearsay.keyVolume" $ | nindent 8 }}
        - name: run
          hostPath: {path: /run/hearsay, type: DirectoryOrCreate}
        - name: state
          hostPath: {path: /var/lib/hearsay, type: DirectoryOrCreate}
{{- end }}
