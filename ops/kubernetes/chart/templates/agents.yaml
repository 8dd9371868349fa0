{{- range .Values.agents.pools }}
---
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: {{ $.Release.Name }}-{{ .name }}
  labels: {{- include "hearsay.labels" $ | nindent 4 }}
spec:
  # Time for the agents that have just taken over to fail, and so halt the rollout.
  minReadySeconds: 15
  updateStrategy:
    # The new pod stands by, and the old one is stopped once that is ready.
    rollingUpdate: {maxSurge: 5%, maxUnavailable: 0}
  selector:
    matchLabels: {{- include "hearsay.labels" $ | nindent 6 }}
      app.kubernetes.io/component: agent-{{ .name }}
  template:
    metadata:
      labels: {{- include "hearsay.labels" $ | nindent 8 }}
        app.kubernetes.io/component: agent-{{ .name }}
      annotations:
        prometheus.io/port: {{ $.Values.metricsPort | quote }}
    spec:
      # The machine then keeps its address when the pod is replaced. The container declares no
      # ports, since they would keep a second pod off the node.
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
              exec hearsay agent --stand-by "$@" >/pod/said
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
          # Either pod could answer on the node's port, so the agent's own word comes first.
          # A rollout takes no heed of pods that have taken over, so a standby is not ready while as
          # many machines are unheard as one step replaces. It deletes at once every old pod that is
          # not ready, so one that has been ready stays so.
          readinessProbe:
            exec:
              command:
                - bash
                - -ec
                - |
                  case $(tail -n 1 /pod/said) in
                    "standing by")
                      [[ $(hearsay status) =~ hears\ ([0-9]+)\ of\ ([0-9]+) ]] || exit 1
                      ((20 * BASH_REMATCH[1] > 19 * BASH_REMATCH[2])) || exit 1
                      hearsay status --safe-to-stop ;;
                    serving)
                      [ ! -e /pod/was-ready ] || exit 0
                      exec 3<>/dev/tcp/127.0.0.1/{{ $.Values.metricsPort }}
                      printf 'GET /ready HTTP/1.1\r\nHost: localhost\r\n\r\n' >&3
                      read -r _ status _ <&3
                      [ "$status" = 200 ] && : >/pod/was-ready ;;
                    *) exit 1 ;;
                  esac
            periodSeconds: 2
            timeoutSeconds: 10
          lifecycle:
            # A drained node leaves the fleet, unless a successor stands by. One with workers or
            # queues refuses, and so stays until it has been away for `remove_after`.
            # Each refusal takes 2 s, so a worker has 10 s to begin its drain, and 45 s to end it.
            preStop:
              exec:
                command:
                  - sh
                  - -c
                  - |
                    {{- include "hearsay.nameMachine" $ | nindent 20 }}
                    grep -qx serving /pod/said || exit 0
                    for try in 1 2 3 4 5; do hearsay leave --stopping --timeout 9s && break; done; true
          volumeMounts:
            - {name: key, mountPath: /etc/hearsay-key, readOnly: true}
            - {name: pod, mountPath: /pod}
            - {name: run, mountPath: /run/hearsay}
            - {name: state, mountPath: /var/lib/hearsay}
      volumes:
        {{- include "hearsay.keyVolume" $ | nindent 8 }}
        - name: pod
          emptyDir: {medium: Memory}
        - name: run
          hostPath: {path: /run/hearsay, type: DirectoryOrCreate}
        - name: state
          hostPath: {path: /var/lib/hearsay, type: DirectoryOrCreate}
{{- end }}
