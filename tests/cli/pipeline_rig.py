"""Runs examples/pipeline on a fleet, and plays the parts of its supervisor and its cloud.

It is imported before it is loaded as a plugin, so: PYTEST_DONT_REWRITE
"""

import contextlib
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import threading
import time
import urllib.request
from pathlib import Path

import pytest
from conftest import BIN, PATIENCE, eventually

TOP = Path(__file__).parents[2]
INGESTS = ("ingest-0", "ingest-1")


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
    """Each aggregator has a machine that joined. The other workers are on the founders."""

    def __init__(self, shell, program):
        self.shell, self.program = shell, program
        self.workers, self.homes, self.sent, self.obeyed, self.flags = {}, {}, 0, 0, ""

    def start(self, flags="", first_aggregator="", settings="", aggregators=6):
        self.flags = flags
        self.shell.boot(f"--machines 5 --workers 1 {settings}")
        self.run_dir = self.shell.fleet()["run_dir"]
        self.worker("coordinator", "m0", "-give-up 3s")
        self.worker("query", "m1")
        for number in range(aggregators):
            self.machine(f"n{number}", number)
            self.worker(f"aggregator-{number}", f"n{number}", "" if number else first_aggregator)
        for name, machine in zip(INGESTS, ("m2", "m3")):
            self.worker(name, machine)
        self.await_aggregators(aggregators)

    def machine(self, name, zone):
        os.mkdir(f"{self.run_dir}/{name}", 0o700)  # Its worker may start first.
        members = ",".join(one["address"] for one in self.shell.fleet()["machines"].values())
        self.shell.agents[name] = self.shell.start(
            f"agent --join {members} -m {name} --zone {'abc'[zone % 3]} --run-dir {self.run_dir}"
        )

    def worker(self, name, machine=None, flags=""):
        self.homes[name] = machine or self.homes[name]
        self.workers[name] = self.shell.start(
            f"-fleet {self.run_dir}/{self.homes[name]} -http 127.0.0.1:0 -statsd 127.0.0.1:0"
            f" {self.flags} {flags} {name.split('-')[0]} {name}",
            self.program,
        )
        return self.workers[name]

    def await_aggregators(self, count):
        eventually(lambda: all((one or {}).get("aggregators") == count for one in self.stats()))
        eventually(lambda: not self.query()["Missing"])

    def obey(self, order):
        """Waits for the coordinator to give that order."""
        eventually(lambda: order in self.workers["coordinator"].text().splitlines()[self.obeyed :])
        self.obeyed = len(self.workers["coordinator"].text().splitlines())

    def stop(self, name, how=signal.SIGTERM):
        self.workers[name].send_signal(how)
        assert self.workers[name].wait(3 * PATIENCE) == (-how if how == signal.SIGKILL else 0)

    def destroy_machine_of(self, name):
        agent = self.shell.agents.pop(self.homes[name])
        agent.kill()
        agent.wait()
        self.stop(name, signal.SIGKILL)
        shutil.rmtree(f"{self.run_dir}/{self.homes[name]}")
        shutil.rmtree(self.shell.folder / "fleet.state" / self.homes[name])

    def port(self, name, service):
        pattern = rf"{service} on 127.0.0.1:(\d+)\n"
        return int(eventually(lambda: re.search(pattern, self.workers[name].err.read_text()))[1])

    def get(self, name, path):
        address = f"http://127.0.0.1:{self.port(name, 'HTTP')}/{path}"
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(address, timeout=PATIENCE) as answer:
            return json.load(answer)

    def stats(self):
        return [self.get(name, "stats") for name in INGESTS]

    def query(self, prefix="api."):
        return self.get("query", f"query?prefix={prefix}")

    def unread(self, name):
        status = self.shell.json(f"status -m {self.homes[name]}", None)
        return sum(queue["unread"] for queue in status["queues"])

    def feed(self, count, series=1000, rate=None, stop=None):
        """Sends statsd lines, in blocks of 1,000, to the two ingests in turn."""
        blocks = [
            b"".join(b"api.requests.host%d:1|c\n" % key for key in range(first, first + 1000))
            for first in range(0, series, 1000)
        ]
        with contextlib.ExitStack() as stack:
            links = [
                stack.enter_context(socket.create_connection(("127.0.0.1", port)))
                for port in [self.port(name, "statsd") for name in INGESTS]
            ]
            began = time.monotonic()
            for number in range(count // 1000):
                if stop and stop.is_set():
                    break
                links[number % 2].sendall(blocks[number % len(blocks)])
                self.sent += 1000
                if rate:
                    time.sleep(max(0, began + (number + 1) * 1000 / rate - time.monotonic()))

    @contextlib.contextmanager
    def feeding(self, rate):
        stop = threading.Event()
        thread = threading.Thread(target=self.feed, args=(10**10, 1000, rate, stop), daemon=True)
        thread.start()
        try:
            yield
            assert thread.is_alive()
        finally:
            stop.set()
        thread.join()

    def tally(self):
        """Waits until no count has moved for 10 s, or all are right. Each sample has two copies."""
        counts, moved = None, time.monotonic()
        while counts != [self.sent] * 2 and time.monotonic() < moved + 10:
            time.sleep(0.2)
            before, counts = counts, self.query()["Count"]
            moved = moved if counts == before else time.monotonic()
        assert max(counts) <= self.sent
        fates = [one["fates"] for one in self.stats()]
        found = {
            "lost": 2 * self.sent - sum(counts),
            "late": self.query("pipeline.late")["Count"][0],
            **{
                fate: sum(one.get(fate, 0) for one in fates)
                for fate in ("not_delivered", "unknown", "refused")
            },
        }
        print(f"figures: {self.sent} samples, {found}")
        return {name: count for name, count in found.items() if count}
