# Workers that may come back on other nodes. Each reads its backlog before it ends, while later
# messages wait at their senders.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: shard
spec:
  serviceName: shard
  replicas: 2
  selector:
    matchLabels: {app: shard}
  template:
    metadata:
      labels: {app: shard}
    spec:
      terminationGracePeriodSeconds: 60 # With the next start, under `delivery_timeout`.
      securityContext: {runAsUser: 1000, runAsGroup: 1000, supplementalGroups: [7400]}
      containers:
        - name: worker
          image: hearsay-example-worker
          command: [example-worker, "-name=$(NAME)", -moves]
          env:
            - name: NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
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
