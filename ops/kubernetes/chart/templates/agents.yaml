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
          resources: {{ toJson $.Values.agents.resources }}
          command:
            - sh
            - -c
            - |
              {{- include "hearsay.nameMachine" $ | nindent 14 }}
              exec hearsay agent "$@"
            - sh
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
            - name: NODE
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
          lifecycle:
            # A drained node leaves the fleet. One with workers or queues refuses, and so stays
            # until it has been away for `remove_after`.
            # Each refusal takes 2 s, so a worker has 10 s to begin its drain, and 45 s to end it.
            preStop:
              exec:
                command:
                  - sh
                  - -c
                  - |
                    {{- include "hearsay.nameMachine" $ | nindent 20 }}
                    for try in 1 2 3 4 5; do hearsay leave --stopping --timeout 9s && break; done; true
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
