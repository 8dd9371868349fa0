"""Runs examples/pipeline on a fleet, and plays the parts of its sources and its cloud.

It is imported before it is loaded as a plugin, so: PYTEST_DONT_REWRITE
"""

import contextlib
import http.client
import json
import os
import re
import shutil
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import BIN, PATIENCE

TOP = Path(__file__).parents[2]
GATEWAYS = ("gateway-0", "gateway-1")
SHARDS = 12
FED = "ab"  # The sources that write all the time.


def pause(process):
    """On a busy host its threads run on for a while after the signal."""
    process.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)


@pytest.fixture(scope="module")
def program(tmp_path_factory):
    if os.environ.get("SANITIZERS"):
        pytest.skip("Go cannot link those")
    built = tmp_path_factory.mktemp("go") / "pipeline"
    argv = [TOP / "scripts/with-go", BIN.parent, "go", "build", "-o", built]
    subprocess.run(argv, cwd=TOP / "examples/pipeline", check=True)
    return built


@pytest.fixture
def rig(shell, program):
    return Rig(shell, program)


class Rig:
    """The gateways are on the three founders, and each aggregator has a machine that joined."""

    def __init__(self, shell, program):
        self.shell, self.program = shell, program
        self.workers, self.homes, self.batches, self.sent = {}, {}, {}, []
        self.last_posts = {}

    def start(self, aggregators=3, grace="3s", fleet=""):
        self.grace = grace
        self.shell.boot(f"--machines 3 --workers 1 {fleet}")
        self.run_dir = self.shell.fleet()["run_dir"]
        for number in range(aggregators):
            self.machine(f"n{number}")
            self.worker(f"aggregator-{number}", f"n{number}")
        for name, machine in zip(GATEWAYS, ("m0", "m1")):
            self.worker(name, machine)

    def machine(self, name):
        # Its worker may start first.
        os.makedirs(f"{self.run_dir}/{name}", 0o700, exist_ok=True)
        members = ",".join(one["address"] for one in self.shell.fleet()["machines"].values())
        how = f"--join {members} --run-dir {self.run_dir}" if name.startswith("n") else ""
        self.shell.agents[name] = self.shell.start(f"agent -m {name} {how}")

    def worker(self, name, machine=None):
        self.homes[name] = machine or self.homes[name]
        self.workers[name] = self.shell.start(
            f"-fleet {self.run_dir}/{self.homes[name]} -http 127.0.0.1:0 -grace {self.grace}"
            f" {name.split('-')[0]} {name}",
            self.program,
        )

    def stop(self, name, how=signal.SIGTERM):
        self.workers[name].wait_for("running")
        self.workers[name].send_signal(how)
        assert self.workers[name].wait(PATIENCE) == (-how if how == signal.SIGKILL else 0)

    def switch_off(self, machine):
        names = [name for name, home in self.homes.items() if home == machine]
        for process in [self.shell.agents.pop(machine), *map(self.workers.get, names)]:
            process.kill()
            process.wait()
        shutil.rmtree(f"{self.run_dir}/{machine}")

    def lose_power(self):
        """Of every machine at once. All then start again."""
        machines = list(self.shell.agents)
        for machine in machines:
            self.shell.agents[machine].send_signal(signal.SIGSTOP)
        for machine in machines:
            self.switch_off(machine)
        for machine in machines:
            self.machine(machine)
        for name in self.workers:
            self.worker(name)

    def has_settled(self, *names):
        """Whether each of those aggregators runs some shards, and they run each just once."""
        logs = [self.workers[name].err.read_text() for name in names]
        last_words = [dict(re.findall(r"(shard-\d+) (is here|has stopped)", log)) for log in logs]
        counts = [list(words.values()).count("is here") for words in last_words]
        return all(counts) and sum(counts) == SHARDS

    def port_of(self, gateway):
        ports = re.findall(r"HTTP on 127.0.0.1:(\d+)\n", self.workers[gateway].err.read_text())
        return int(ports[-1]) if ports else None

    def shards_on(self, machine):
        members = self.shell.json("members shard -m m0", None)["members"]
        return sum(member["machine"] == machine for member in members)

    def ask(self, gateway, path, body=None):
        """The status and the text. A gateway that is not there counts as unavailable."""
        port = self.port_of(gateway)
        if port is None:
            return 503, "it has yet to listen"
        link = http.client.HTTPConnection("127.0.0.1", port, timeout=PATIENCE)
        with contextlib.closing(link):
            try:
                link.request("GET" if body is None else "POST", path, body)
                answer = link.getresponse()
                return answer.status, answer.read().decode()
            except (OSError, http.client.HTTPException) as error:
                return 503, str(error)

    def insist(self, path, body=None):
        """Asks the gateways in turn, until one has an answer."""
        deadline = time.monotonic() + 3 * PATIENCE
        while True:
            for gateway in GATEWAYS:
                status, text = self.ask(gateway, path, body)
                if status != 503:
                    return status, text
            assert time.monotonic() < deadline, text
            time.sleep(0.1)

    def query(self, prefix="api."):
        status, text = self.insist(f"/query?prefix={prefix}")
        assert status == 200, text
        return json.loads(text)

    def write(self, source="source", first_key=0, count=1000):
        number = self.batches.get(source, 0) + 1
        body = b"".join(b"api.host%d:2|c\n" % (first_key + key) for key in range(count))
        post = f"/write?source={source}&batch={number}", body
        assert self.insist(*post) == (200, "")
        # Late copies, since few faults strike just between a save and the answer. Sent any sooner,
        # the earlier one would make good its own loss.
        if source in self.last_posts and source not in FED:
            for again in self.last_posts[source], post:
                assert self.insist(*again) == (200, "")
        self.last_posts[source] = post
        self.batches[source] = number
        self.sent.append(count)

    def await_writes(self):
        """Until each source has had a batch acknowledged that it began after this call."""
        before = {source: self.batches[source] for source in FED}
        for source, number in before.items():
            while self.batches[source] < number + 2:
                assert not any(feed.done() and feed.result() is None for feed in self.feeds)
                time.sleep(0.05)

    @contextlib.contextmanager
    def feeding(self):
        stop = threading.Event()

        def feed(source):
            while not stop.wait(0.05):
                self.write(source)

        self.write()
        for source in FED:
            self.write(source)
        with ThreadPoolExecutor() as pool:
            self.feeds = [pool.submit(feed, source) for source in FED]
            try:
                yield
                self.await_writes()
            finally:
                stop.set()
        for one in self.feeds:
            one.result()
        self.write()

    def assert_exact(self):
        sent = sum(self.sent)
        answer = self.query()
        assert (answer["Count"], answer["Sum"]) == (sent, 2 * sent), (answer, sent)
