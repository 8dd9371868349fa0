"""A real API server, which checks the manifests and fills in their defaults. It runs no pods."""

import base64
import json
import os

import pytest
from pods import Network, eventually, sh


class Cluster:
    def __init__(self, folder):
        self.folder, self.network, self.nodes, self.pods = folder, Network(folder), {}, []

    def get(self, kind, name):
        return json.loads(sh(f"kubectl get {kind} {name} -o json"))

    def files(self, kind, name):
        decode = base64.b64decode if kind == "secret" else str.encode
        return {file: decode(data) for file, data in self.get(kind, name)["data"].items()}


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    assert os.getpid() == 1, "use tests/kubernetes/run, which keeps all this from the host"
    folder = tmp_path_factory.mktemp("cluster")
    os.environ.update(HOME=str(folder), KUBECONFIG=str(folder / "config"))
    sh("mount -t tmpfs -o mode=755 run /run; ip link set lo up")
    cluster = Cluster(folder)
    sh(
        f"""
        cd {folder}; openssl genrsa -out accounts.key; echo test,test,1,system:masters >tokens
        etcd --data-dir /run/etcd >etcd.log 2>&1 &
        kube-apiserver --etcd-servers http://127.0.0.1:2379 --cert-dir . --token-auth-file tokens \
          --advertise-address 192.0.2.1 --service-cluster-ip-range 198.51.100.0/24 \
          --service-account-issuer test --service-account-key-file accounts.key \
          --service-account-signing-key-file accounts.key >server.log 2>&1 &
        kubectl config set-cluster test --server https://192.0.2.1:6443 \
          --certificate-authority {folder}/apiserver.crt
        kubectl config set-credentials test --token test
        kubectl config set-context test --cluster test --user test; kubectl config use-context test
        """
    )
    eventually(lambda: sh("kubectl get namespace default"))
    yield cluster
    for pod in cluster.pods:
        print(f"--- {pod.name} on {pod.node}", (pod.folder / "log").read_text(), sep="\n")
