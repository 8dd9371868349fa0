"""The chart and the example workers, through a scale-out, a rollout and a scale-in."""

import contextlib
import copy
import itertools
import json
import os
import re
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from pods import Pod, eventually, sh

INSTALL = "helm install hearsay ops/kubernetes/chart --set image=hearsay"
LONG = "node." * 49  # Names that differ only past the 63 characters of a machine's.


def test_the_server_refuses_a_bad_manifest(cluster):
    with pytest.raises(AssertionError, match="quantities must match"):
        sh(
            INSTALL.replace("install", "template")
            + " --set witnesses.storage=lots | kubectl apply --dry-run=server -f -"
        )
    with pytest.raises(AssertionError, match="set image"):
        sh("helm template ops/kubernetes/chart")


@pytest.mark.parametrize("part", ["agents", "witnesses"])
def test_the_resources_reach_the_pods(part):
    line = INSTALL.replace("install", "template") + f" --set {part}.resources.requests.cpu=321m"
    assert "321m" in sh(line)


def test_the_witnesses_have_names_and_pods_before_any_is_ready():
    manifest = sh(INSTALL.replace("install", "template"))
    manual = Path("docs/reference/operations.md").read_text()
    for setting in ("publishNotReadyAddresses: true", "podManagementPolicy: Parallel"):
        assert setting in manifest and setting in manual


class Namespace:
    """Has the chart, one node, and real controllers. The test is the scheduler and the kubelet."""

    def __init__(self, name):
        self.name = name
        sh(f"kubectl create namespace {name}; kubectl create serviceaccount default -n {name}")
        self.apply("")

    def apply(self, more):
        sh(f"{INSTALL.replace('install', 'template')} {more} | kubectl apply -n {self.name} -f -")

    def pods(self):
        listed = json.loads(sh(f"kubectl get pods -n {self.name} -o json"))["items"]
        return [pod["metadata"] for pod in listed]

    def create(self, **fields):
        text = json.dumps({"apiVersion": "v1", **fields})
        sh(f"echo '{text}' | kubectl create -n {self.name} -f -")

    def bind(self, pod):
        self.create(kind="Binding", metadata={"name": pod["name"]}, target={"name": "old"})

    @contextlib.contextmanager
    def running(self):
        self.create(kind="Node", metadata={"name": "old"})
        sh("kubectl taint node old node.kubernetes.io/not-ready-")
        controllers = sh(
            "kube-controller-manager --kubeconfig $KUBECONFIG --leader-elect=false --secure-port 0 "
            "--controllers daemonset,taint-eviction-controller >$HOME/manager.log 2>&1 & echo $!"
        )
        try:
            yield
        finally:
            sh(f"kill {controllers}")
            sh(f"kubectl delete node old; kubectl delete daemonsets --all -n {self.name}")


def test_the_manuals_way_to_remove_a_node_ends_its_pods_and_starts_no_others(cluster):
    space = Namespace("removal")
    sh("kubectl apply -n removal -f ops/kubernetes/workers/in-place.yaml")
    with space.running():
        eventually(lambda: len(space.pods()) == 2)
        for pod in space.pods():
            space.bind(pod)
        # The second is what the node controller would do.
        sh("kubectl drain old --ignore-daemonsets")
        sh("kubectl taint node old node.kubernetes.io/unschedulable:NoSchedule")
        manual = Path("docs/reference/kubernetes.md").read_text()
        sh(re.search(r"Remove a node .*?`(.*?)`", manual)[1].replace("NODE", "old"))
        eventually(lambda: all("deletionTimestamp" in pod for pod in space.pods()))
        wanted = "kubectl get daemonsets -n removal -o jsonpath={..desiredNumberScheduled}"
        eventually(lambda: sh(wanted) == "0 0")


def test_an_upgrade_stops_an_agent_only_once_its_successor_is_ready(cluster):
    def make_ready(pod):
        space.bind(pod)
        ready = {"type": "Ready", "status": "True", "lastTransitionTime": "2000-01-01T00:00:00Z"}
        status = json.dumps({"status": {"phase": "Running", "conditions": [ready]}})
        sh(f"kubectl patch pod {pod['name']} -n rollout --subresource status -p '{status}'")

    def staying():
        return {pod["name"] for pod in space.pods() if "deletionTimestamp" not in pod}

    space = Namespace("rollout")
    with space.running():
        (old,) = eventually(space.pods)
        make_ready(old)
        space.apply("--set image=next")
        (new,) = eventually(lambda: [pod for pod in space.pods() if pod["name"] != old["name"]])
        assert staying() == {old["name"], new["name"]}
        assert "hostPort" not in sh("kubectl get pods -n rollout -o yaml")
        make_ready(new)
        eventually(lambda: staying() == {new["name"]})


def add_node(cluster, node, pool):
    cluster.nodes[node] = cluster.network.attach()
    collector = Pod(cluster, cluster.get("daemonset", "collector"), f"collector-{node}", node)
    agent = Pod(cluster, cluster.get("daemonset", f"hearsay-{pool}"), "agent", node)
    return agent.ready(), collector.ready()


def send_until(stop, sender, names):
    for count in itertools.count():
        if stop.wait(0.02):
            return count
        for name in names:
            sender.http("http", f"/send?to={name}", b"%d" % count)


def received(cluster, name):
    pods = [pod for pod in cluster.pods if pod.name == name]
    return [int(line) for pod in pods for line in (pod.folder / "out").read_text().split()]


def status(agent):
    return json.loads(agent.exec("hearsay", "status", "--json"))


def hears(witness):
    coverage = status(witness)["coverage"]
    return coverage["machines_heard"], coverage["machines"]


def test_no_message_is_lost(cluster):
    pools = '[{"name": "a", "zone": "a"}, {"name": "spot", "zone": "b", "shortLived": true}]'
    sh("kubectl create secret generic hearsay-key --from-literal=fleet.key=$(openssl rand -hex 32)")
    sh(f"{INSTALL} --set-json 'agents.pools={pools}'")
    sh("helm get manifest hearsay | kubectl apply --validate=strict --dry-run=server -f -")
    sh("kubectl apply --validate=strict -f ops/kubernetes/workers")

    template = cluster.get("statefulset", "hearsay")
    witnesses = [Pod(cluster, template, f"hearsay-{number}", "lasting") for number in range(5)]
    first_agent, sender = add_node(cluster, LONG + "first", "a")
    agent, collector = add_node(cluster, "second.internal", "a")
    shard = Pod(cluster, cluster.get("statefulset", "shard"), "shard-0", agent.node).ready()
    names, stop = (collector.name, shard.name), threading.Event()
    eventually(lambda: shard.name in first_agent.exec("hearsay", "members"))

    with ThreadPoolExecutor() as threads:
        sending = threads.submit(send_until, stop, sender, names)
        try:
            spot_agent, spot_collector = add_node(cluster, LONG + "spot", "spot")
            eventually(lambda: hears(witnesses[0]) == (8, 8))

            witnesses = [witness.replace() for witness in witnesses]
            # A successor that cannot start is never ready, and its end leaves the old agent be.
            broken = copy.deepcopy(first_agent.template)
            broken["spec"]["template"]["spec"]["containers"][0]["command"][2] = "sleep infinity"
            stuck = Pod(cluster, broken, "agent", first_agent.node)
            eventually(lambda: stuck.exec("hearsay", "status"))
            with pytest.raises(AssertionError):
                stuck.probe()
            assert stuck.exec(*stuck.container["lifecycle"]["preStop"]["exec"]["command"]) == ""
            first_agent = first_agent.surge().replace()
            shard = shard.replace(spot_agent.node)
            # A queue waits, with no worker open, while its agent is replaced.
            collector.delete()
            eventually(lambda: any(queue["unread"] for queue in status(agent)["queues"]))
            agent.replace()
            collector.successor()

            shard.replace(agent.node)
            spot_collector.delete()
            # An empty node stays through a rollout. Without a standby it leaves, and joins again.
            before, spot_agent = spot_agent, spot_agent.surge()
            assert "has left" not in (before.folder / "log").read_text()
            spot_agent = spot_agent.replace()
            eventually(lambda: hears(witnesses[0]) == (8, 8))
            spot_agent.delete()
            eventually(lambda: hears(witnesses[0]) == (7, 7))
        finally:
            stop.set()
    for name in names:
        eventually(lambda: sending.result() - 1 in received(cluster, name))
        assert received(cluster, name) == list(range(sending.result()))
    assert "failed" not in (sender.folder / "log").read_text()

    assert_that_trouble_halts_a_rollout(witnesses[0], first_agent)


def assert_that_trouble_halts_a_rollout(witness, serving):
    def is_ready(pod):
        with contextlib.suppress(AssertionError):
            return pod.probe()

    standby = serving.successor()
    os.kill(witness.pid(), signal.SIGSTOP)
    eventually(lambda: hears(serving) == (6, 7))
    assert not is_ready(standby)
    # Kubernetes would delete an old pod that is not ready, whatever its successor does.
    os.kill(serving.pid(), signal.SIGSTOP)
    assert is_ready(serving)
