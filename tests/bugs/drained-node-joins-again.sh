#!/bin/bash
# Expected: a node that is drained, and has its agent's pod deleted, leaves the fleet (T3; kubernetes.md, "Remove a node").
# It needs $SOURCE, and etcd, helm, kubectl, kube-apiserver and kube-controller-manager on the PATH. The real controller makes the chart's pods.
# This script is the kubelet: it runs an agent for each pod, and `leave` and SIGTERM when that goes. Three nodes of four are removed.
# CONTROL=1 takes them out of the pool instead. If the manual's steps change, change `remove`.
. "$(dirname "$(realpath "$0")")/common.sh"
export PREFIX T R; PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$HERE timeout 170 python3 -u - <<'EOF'
from field_lab import *
need(all(map(shutil.which, "etcd helm kubectl kube-apiserver kube-controller-manager".split())), "Kubernetes' programs are not on the PATH")
os.environ.update(KUBECONFIG=T + "/kubeconfig", HOME=T, no_proxy="*", NO_PROXY="*"); open("tokens", "w").write("t,admin,1,system:masters\n")
json.dump({"current-context": "x", "contexts": [{"name": "x", "context": {"cluster": "x", "user": "x"}}], "users": [{"name": "x", "user": {"token": "t"}}],
           "clusters": [{"name": "x", "cluster": {"server": "https://127.0.0.1:6443", "insecure-skip-tls-verify": True}}]}, open("kubeconfig", "w"))
def daemon(command): subprocess.Popen(command.split(), stdout=open(command.split()[0] + ".log", "w"), stderr=subprocess.STDOUT)
def kubectl(words, text=None, check=True): return subprocess.run(["kubectl", *words.split()], input=text, text=True, capture_output=True, check=check).stdout
sh("openssl genrsa -out sa.key 2048 2>/dev/null"); daemon("etcd")
daemon("kube-apiserver --etcd-servers=http://127.0.0.1:2379 --cert-dir=certs --token-auth-file=tokens --bind-address=127.0.0.1 --advertise-address=10.9.255.1 "
       "--service-account-key-file=sa.key --service-account-signing-key-file=sa.key --service-account-issuer=x --disable-admission-plugins=ServiceAccount,TaintNodesByCondition")
need(until(lambda: kubectl("get namespace default", check=False), 60), "no API server")
daemon("kube-controller-manager --kubeconfig=kubeconfig --controllers=daemonset --leader-elect=false --secure-port=0")
sh(f"helm template hearsay {os.environ['SOURCE']}/ops/kubernetes/chart --set image=x,agents.pools[0].name=all,agents.pools[0].nodeSelector.pool=a | kubectl apply -f - >/dev/null")
ms = found(5, "--remove-after", "5s"); nodes, pods = {f"n{i}": Host(f"n{i}") for i in range(4)}, {}
for name, h in nodes.items():
    shutil.copy("fleet.key", h.dir); h.args = ["--join", ms[0].ip, "--run-dir", h.run]
    kubectl("create -f -", json.dumps({"apiVersion": "v1", "kind": "Node", "metadata": {"name": name, "labels": {"pool": "a"}}}))
def kubelet(seconds):
    stop = time.time() + seconds
    while time.time() < stop:
        for line in kubectl("get pods --no-headers -o custom-columns=:..matchFields[0].values[0],:metadata.name,:metadata.deletionTimestamp").splitlines():
            name, pod, deleted = line.split(); h = nodes.get(name)
            if h and deleted != "<none>":
                print(pods.pop(name), "stops:", h.cli("leave", "--timeout", "45s")[1]); h.stop(); kubectl(f"delete pod {pod} --force")
            elif h and name not in pods:
                kubectl("create -f -", json.dumps({"apiVersion": "v1", "kind": "Binding", "metadata": {"name": pod}, "target": {"name": name}}))
                pods[name] = pod; print(pod, "starts on", name); h.start().ready()
        time.sleep(.3)
need(until(lambda: kubelet(1) or len(pods) == 4, 40), "no pods")
def remove(name):
    kubectl(f"drain {name} --ignore-daemonsets"); kubectl(f"taint node {name} node.kubernetes.io/unschedulable:NoSchedule")  # As the node controller would.
    kubectl(f"label node {name} pool-" if CONTROL else f"delete pod {pods[name]} --wait=false")
for name in "n0", "n1", "n2":
    remove(name); kubelet(4); nodes.pop(name); kubectl(f"delete node {name}")
for name in "n0", "n1", "n2": hosts[name].off()
time.sleep(30); view = ms[0].status().coverage
end(int(view.machines != 6), f"after six times remove_after, the fleet hears {view.machines_heard} of {view.machines} machines")
EOF
