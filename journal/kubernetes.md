# How the chart lays a fleet out

## The problem

Kubernetes replaces pods at will, and tells a pod nothing of why it ends. A fleet needs witnesses whose disks last, and agents that can tell a restart from a scale-in.

| Question | Options | Choice |
|---|---|---|
| Where agents run | A sidecar makes every deploy a reboot, which loses the queue. A DaemonSet needs host paths | A DaemonSet |
| An agent's address | The pod's changes at each rollout, which would take an entry of the record for each node | The node's, on the host's network |
| How many witnesses | Three would be cheaper, but the fleet fills five seats by itself, and would seat spot nodes | Always five |
| A node's zone | The downward API has no node labels. Asking the API server takes a role and a client | One DaemonSet for each zone |
| Scaling in | Waiting for `remove_after` leaves machines unheard for ten minutes, and removes none if a quarter go. Running `leave` by hand fails, since the kubelet restarts the agent, which joins again | The stop hook always tries `leave`, which refuses on a node with workers |

## A wrong guess

That "no worker is open" means drained. A worker that is deployed in place, while its agent is replaced, has a queue and no process. With `leave` as it was, the test lost 11 of 440 messages that way. Now `leave` also refuses while unread messages wait.

## What the test shows

Five witnesses and three nodes go through a scale-out, a rollout of everything, two moves and a scale-in in 21 s, with no message lost or out of order. There was no container engine, so no image was built, and no scheduler, controller, network plug-in or real DNS took part.
