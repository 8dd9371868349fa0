apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "hearsay.labels" . | nindent 4 }}
spec:
  clusterIP: None
  # A witness is ready only once it has found the others.
  publishNotReadyAddresses: true
  selector: {{- include "hearsay.labels" . | nindent 4 }}
    app.kubernetes.io/component: witness
  ports:
    - {name: agent, port: {{ .Values.port }}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "hearsay.labels" . | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "hearsay.labels" . | nindent 6 }}
      app.kubernetes.io/component: witness
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "hearsay.labels" . | nindent 4 }}
spec:
  serviceName: {{ .Release.Name }}
  replicas: 5 # With fewer, the fleet would give the other seats to nodes.
  podManagementPolicy: Parallel
  minReadySeconds: 5
  selector:
    matchLabels: {{- include "hearsay.labels" . | nindent 6 }}
      app.kubernetes.io/component: witness
  template:
    metadata:
      labels: {{- include "hearsay.labels" . | nindent 8 }}
        app.kubernetes.io/component: witness
    spec:
      automountServiceAccountToken: false
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      nodeSelector: {{ toJson .Values.witnesses.nodeSelector }}
      tolerations: {{ toJson .Values.witnesses.tolerations }}
      terminationGracePeriodSeconds: 60
      topologySpreadConstraints:
        {{- range list "topology.kubernetes.io/zone" "kubernetes.io/hostname" }}
        - topologyKey: {{ . }}
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- include "hearsay.labels" $ | nindent 14 }}
              app.kubernetes.io/component: witness
        {{- end }}
      containers:
        - name: agent
          {{- include "hearsay.container" . | nindent 10 }}
          resources: {{ toJson .Values.witnesses.resources }}
          command: [hearsay, agent]
          ports:
            - {name: agent, containerPort: {{ .Values.port }}}
            - {name: metrics, containerPort: {{ .Values.metricsPort }}}
          readinessProbe:
            httpGet: {path: /ready, port: metrics}
            periodSeconds: 2
          env:
            - name: HEARSAY_MACHINE
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
          lifecycle:
            preStop:
              exec:
                command: [sh, -c, "until hearsay status --safe-to-stop; do sleep 1; done"]
          volumeMounts:
            - {name: fleet, mountPath: /etc/hearsay, readOnly: true}
            - {name: key, mountPath: /etc/hearsay-key, readOnly: true}
            - {name: run, mountPath: /run}
            - {name: state, mountPath: /var/lib/hearsay}
      volumes:
        {{- include "hearsay.keyVolume" . | nindent 8 }}
        - name: fleet
          configMap: {name: {{ .Release.Name }}}
        - name: run
          emptyDir: {medium: Memory}
  volumeClaimTemplates:
    - metadata: {name: state}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.witnesses.storageClass }}
        storageClassName: {{ . | quote }}
        {{- end }}
        resources:
          requests: {storage: {{ .Values.witnesses.storage | quote }}}
