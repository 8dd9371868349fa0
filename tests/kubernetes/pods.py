"""Plays the kubelet: runs a pod's container with its mounts, user, hook and probe."""

import contextlib
import os
import re
import shlex
import signal
import subprocess
import time
import urllib.request
from pathlib import Path

PATIENCE = 90  # Only keeps a failing test from hanging.


def sh(script):
    done = subprocess.run(["sh", "-ec", script], capture_output=True, text=True, timeout=PATIENCE)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def eventually(probe):
    deadline = time.monotonic() + PATIENCE
    while True:
        try:
            value = probe()
            assert value
            return value
        except (AssertionError, OSError, ValueError):
            if time.monotonic() > deadline:
                raise
        time.sleep(0.1)


class Network:
    """A bridge in the test's own namespace, and a hosts file in place of DNS."""

    def __init__(self, folder):
        self.hosts, self.names, self.count = folder / "hosts", {}, 1
        self.hosts.touch()
        sh("ip link add bridge0 up type bridge; ip address add 192.0.2.1/24 dev bridge0")

    def attach(self):
        """Makes a network namespace, which is named after its address."""
        self.count += 1
        address = f"192.0.2.{self.count}"
        sh(
            f"ip netns add {address}\n"
            f"ip link add veth{self.count} up master bridge0 type veth peer eth0 netns {address}\n"
            f"ip -n {address} address add {address}/24 dev eth0\n"
            f"ip -n {address} link set eth0 up; ip -n {address} link set lo up"
        )
        return address

    def publish(self, pod, service, address):
        self.names[pod] = f"{address} {pod}.{service} {service}\n"
        self.hosts.write_text("".join(self.names.values()))


class Pod:
    def __init__(self, cluster, template, name, node):
        self.cluster, self.template, self.name, self.node = cluster, template, name, node
        self.spec = template["spec"]["template"]["spec"]
        (self.container,) = self.spec["containers"]
        self.folder = cluster.folder / f"pod{len(cluster.pods)}"
        (self.folder / "root").mkdir(parents=True)
        network = cluster.network
        self.address = cluster.nodes[node] if self.spec.get("hostNetwork") else network.attach()
        if service := template["spec"].get("serviceName"):
            network.publish(name, f"{service}.default.svc.cluster.local", self.address)
        script = self.mounts() + "exec " + self.confined(self.container["command"])
        argv = f"ip netns exec {self.address} unshare --mount --pid --ipc --fork --kill-child"
        with (self.folder / "out").open("w") as out, (self.folder / "log").open("w") as log:
            self.process = subprocess.Popen(
                [*argv.split(), "sh", "-ec", script], stdout=out, stderr=log, cwd=self.folder
            )
        cluster.pods.append(self)

    def source_of(self, name):
        volume = next((one for one in self.spec["volumes"] if one["name"] == name), None)
        if volume is None:
            source = self.cluster.folder / f"claim-{name}-{self.name}"
        elif "hostPath" in volume:
            path = volume["hostPath"]["path"]
            disk = Path("/run") if path.startswith("/run/") else self.cluster.folder
            source = disk / f"{self.node}{path}"
        else:
            source = Path("/run") / self.folder.name / name
        source.mkdir(parents=True, exist_ok=True)
        if volume and "emptyDir" in volume:
            source.chmod(0o1777)
        for kind, key in (("configMap", "name"), ("secret", "secretName")):
            if volume and kind in volume:
                for file, data in self.cluster.files(kind, volume[kind][key]).items():
                    (source / file).write_bytes(data)
                    (source / file).chmod(volume[kind]["defaultMode"])
        return source

    def mounts(self):
        script = f"""
            mount -t tmpfs -o mode=755 root root; cd root; mkdir dev etc proc usr
            cp -P /bin /lib* /sbin .; echo 'multi on' >etc/host.conf; touch etc/hosts
            mount -o bind,ro /usr usr; mount -o bind,ro {os.environ["IMAGE"]} usr/local
            mount --bind {self.cluster.network.hosts} etc/hosts; mount -t proc proc proc
            for file in dev/null dev/urandom; do touch $file; mount --bind /$file $file; done
        """
        for mount in self.container["volumeMounts"]:
            mode, path = "ro" if mount.get("readOnly") else "rw", "." + mount["mountPath"]
            script += f"mount --mkdir -o bind,{mode} {self.source_of(mount['name'])} {path}\n"
        if self.container["securityContext"]["readOnlyRootFilesystem"]:
            script += "mount -o remount,ro .\n"
        return script

    def confined(self, command):
        fields = {"metadata.name": self.name, "spec.nodeName": self.node}
        env = {"PATH": "/usr/local/bin:/usr/bin", "LD_LIBRARY_PATH": "/usr/local/lib"}
        for one in self.container["env"]:
            env[one["name"]] = fields[one["valueFrom"]["fieldRef"]["fieldPath"]]
        rights = self.spec["securityContext"] | self.container["securityContext"]
        added = "".join(f",+{one.lower()}" for one in rights["capabilities"].get("add", []))
        return shlex.join(
            ["chroot", str(self.folder / "root"), "setpriv", "--no-new-privs"]
            + [f"--reuid={rights['runAsUser']}", f"--regid={rights.get('runAsGroup', 0)}"]
            + ["--groups=" + ",".join(map(str, rights.get("supplementalGroups", [0])))]
            + [f"--bounding-set=-all{added}", "env", "-i"]
            + [f"{key}={value}" for key, value in env.items()]
            + [re.sub(r"\$\((\w+)\)", lambda found: env[found[1]], word) for word in command]
        )

    def pid(self):
        return int(Path(f"/proc/{self.process.pid}/task/{self.process.pid}/children").read_text())

    def exec(self, *command):
        return sh(f"nsenter --target {self.pid()} --mount --net --pid {self.confined(command)}")

    def http(self, port, path, body=None):
        (number,) = [one["containerPort"] for one in self.container["ports"] if one["name"] == port]
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://{self.address}:{number}{path}", body, PATIENCE) as answer:
            return answer.status

    def probe(self):
        probe = self.container.get("readinessProbe") or self.container["startupProbe"]
        if "exec" in probe:
            return [self.exec(*probe["exec"]["command"])]
        return self.http(probe["httpGet"]["port"], probe["httpGet"]["path"])

    def ready(self):
        eventually(lambda: self.process.poll() is not None or self.probe())
        assert self.process.poll() is None
        return self

    def delete(self):
        if hook := self.container.get("lifecycle"):
            # A hook dies with its container, as an agent's does once it has left.
            with contextlib.suppress(AssertionError):
                print(self.exec(*hook["preStop"]["exec"]["command"]))
        with contextlib.suppress(OSError, ValueError):
            os.kill(self.pid(), signal.SIGTERM)
        assert self.process.wait(self.spec["terminationGracePeriodSeconds"]) == 0

    def successor(self, node=None):
        return Pod(self.cluster, self.template, self.name, node or self.node).ready()

    def replace(self, node=None):
        self.delete()
        return self.successor(node)

    def surge(self):
        """As a rollout with maxSurge."""
        successor = self.successor()
        self.delete()
        eventually(lambda: "listening on" in (successor.folder / "log").read_text())
        return successor.ready()
