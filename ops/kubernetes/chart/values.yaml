# Required: your build of ops/kubernetes/Containerfile.
image: ""
imagePullSecrets: []
# A Secret with the entry fleet.key.
keySecret: hearsay-key
# Pods with this among their groups may run workers.
workerGroup: 7400
# The agents use both on each node's own address.
port: 7400
metricsPort: 9400
clusterDomain: cluster.local

# The fleet file's [settings]. A node's agent takes them when it first joins.
settings:
  # It must outlast the replacement of a worker's pod, with the pull of its image.
  delivery_timeout: 2 min

witnesses:
  storage: 2Gi
  storageClass: ""
  # Keep them off nodes that can be taken away.
  nodeSelector: {}
  tolerations: []
  resources:
    requests: {cpu: 500m, memory: 256Mi}

agents:
  # Each pool is a DaemonSet. No node may be in two.
  pools:
    - name: all
      zone: ""
      shortLived: false
      nodeSelector: {}
  tolerations: []
  priorityClassName: ""
  # A limit on CPU would stall every message of the node. Between busy pods only the request counts,
  # so raise it to 1 where that fits twice: a rollout needs room for two agents.
  resources:
    requests: {cpu: 500m, memory: 256Mi}
