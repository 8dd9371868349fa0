# A worker on each node. Its successor has the same name and node, and so takes over its queue.
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: collector
spec:
  selector:
    matchLabels: {app: collector}
  template:
    metadata:
      labels: {app: collector}
    spec:
      securityContext: {runAsUser: 1000, runAsGroup: 1000, supplementalGroups: [7400]}
      containers:
        - name: worker
          image: hearsay-example-worker
          command: [example-worker, "-name=collector-$(NAME)"]
          env:
            - name: NAME
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
          ports:
            - {name: http, containerPort: 8080}
          # It serves once it has opened, which can wait for its agent or its predecessor.
          startupProbe:
            httpGet: {path: /alive, port: http}
            periodSeconds: 1
            failureThreshold: 600
          livenessProbe:
            httpGet: {path: /alive, port: http}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: hearsay, mountPath: /run/hearsay}
      volumes:
        - name: hearsay
          hostPath: {path: /run/hearsay, type: DirectoryOrCreate}
