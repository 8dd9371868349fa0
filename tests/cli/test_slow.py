"""`slow`, with delays that are planted between real programs.

A busy host adds delays of its own. So each test plants its delay until the answer shows it, and
asks only about those of over 100 ms.
"""

import contextlib
import re
import signal
import socket
import statistics
import subprocess
import threading
import time
from queue import SimpleQueue

import pytest
from conftest import eventually

DELAY = 0.2


class Wire:
    """Passes connections on to a port, so late and so slowly."""

    def __init__(self, port):
        self.port, self.delay, self.bytes_per_second = port, 0.0, float("inf")
        self.listener = socket.create_server(("127.0.0.1", 0))
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            near, _ = self.listener.accept()
            with contextlib.suppress(OSError):
                far = socket.create_connection(("127.0.0.1", self.port))
                for source, sink in (near, far), (far, near):
                    sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    pieces = SimpleQueue()
                    for job, end in (self.read, source), (self.write, sink):
                        threading.Thread(target=job, args=(end, pieces), daemon=True).start()

    def read(self, source, pieces):
        with contextlib.suppress(OSError):
            while piece := source.recv(1000):
                pieces.put((time.monotonic() + self.delay, piece))
        pieces.put(None)

    def write(self, sink, pieces):
        with contextlib.suppress(OSError):
            for due, piece in iter(pieces.get, None):
                time.sleep(max(due - time.monotonic(), len(piece) / self.bytes_per_second))
                sink.sendall(piece)
            sink.shutdown(socket.SHUT_RDWR)


def boot_with_wires(shell):
    def divert(found):
        wires.append(Wire(int(found[1])))
        port = wires[-1].listener.getsockname()[1]
        return f'address = "127.0.0.1:{port}", listen = "127.0.0.1:{found[1]}"'

    wires = []
    shell.run("init --machines 2")
    file = shell.folder / "fleet.toml"
    file.write_text(re.sub(r'address = "127\.0\.0\.1:(\d+)"', divert, file.read_text()))
    shell.start_agents("m0", "m1")
    shell.wait_until_all_heard()
    shell.wait_until_founded()
    return wires


class Talk:
    def __init__(self, shell, receiver="w1"):
        self.shell = shell
        self.reader = shell.listener(receiver)
        self.sender = shell.start(f"send --from w0 --to {receiver}", stdin=subprocess.PIPE)

    def send(self, size=1):
        self.sender.stdin.write(b"x" * size + b"\n")
        self.sender.stdin.flush()

    def send_while_stopped(self, *processes):
        """Returns for how long the message was held."""
        for process in processes:
            process.send_signal(signal.SIGSTOP)
        time.sleep(0.01)
        self.send()
        began = time.monotonic()
        time.sleep(DELAY)
        for process in processes:
            process.send_signal(signal.SIGCONT)
        return time.monotonic() - began

    def expect(self, plant, stage, cause):
        """`plant` sends a message, and returns its delay, or None if it cannot tell."""
        delays = []

        def shows():
            for _ in range(3):
                delays.append(plant())
                time.sleep(DELAY)
            answer = self.shell.json("slow -m m0 --over 100ms", None)
            print(answer)
            causes = answer.get("causes", [])
            if [(one["kind"], one.get("worker") or one["machines"]) for one in causes] != cause:
                return False
            planted = None if None in delays else 1000 * statistics.median(delays[-20:])
            return causes[0]["stage"] == stage and (
                planted is None or answer["typical_ms"][stage] == pytest.approx(planted, rel=0.1)
            )

        eventually(shows)


def test_a_reader_that_pauses(shell):
    shell.boot("--machines 2")
    talk = Talk(shell)
    talk.expect(lambda: talk.send_while_stopped(talk.reader), "reader", [("worker", "w1")])
    for _ in range(3):
        talk.send_while_stopped(talk.reader)
        time.sleep(1)
    assert re.search(r"\nworker w1 +reader +[\d.]+% of all messages", shell.run("slow", 1))


@pytest.mark.parametrize(("machine", "stage"), [("m0", "buffer"), ("m1", "arrivals")])
def test_a_starved_end(shell, machine, stage):
    shell.boot("--machines 2")
    talk = Talk(shell)
    agent = shell.agents[machine]
    talk.expect(lambda: talk.send_while_stopped(agent), stage, [("machine", [machine])])


def test_a_starved_relay(shell):
    """In a square, either corner can relay. One is gone."""
    # If the relay counted as late, its neighbours would dial round it, and miss the planted delay.
    shell.options["env"]["HEARSAY_TUNING"] = "largest_mesh=2,answer_within=1s"
    shell.boot("--machines 4 --workers 4")
    shell.agents["m2"].terminate()
    eventually(lambda: "through m1" in shell.run("status -m m0 --route m3", None))
    talk = Talk(shell, "w3")
    relay = shell.agents["m1"]
    talk.expect(lambda: talk.send_while_stopped(relay), "relay_input", [("machine", ["m1"])])


def test_a_long_link(shell):
    for wire in boot_with_wires(shell):
        wire.delay = 0.15
    talk = Talk(shell)
    talk.expect(lambda: talk.send() or 0.15, "wire", [("link", ["m0", "m1"])])


def test_a_narrow_link(shell):
    for wire in boot_with_wires(shell):
        wire.bytes_per_second = 40_000
    talk = Talk(shell)
    talk.expect(lambda: talk.send(7000), "wire", [("link", ["m0", "m1"])])


def test_a_healthy_fleet_names_nobody_and_one_that_lacks_a_machine_says_so(shell):
    shell.boot("--machines 3")
    assert "No message has been read" in shell.until("slow")
    assert shell.json("slow", None)["p99_ms"] is None
    talk = Talk(shell)

    def counts_many():
        # It counts the last ten seconds, in which a slow host may run only a few commands.
        for _ in range(10):
            talk.send()
            time.sleep(0.05)
        return shell.json("slow --over 2s", None).get("messages", 0) >= 20

    eventually(counts_many)
    assert "No worker, machine or link" in shell.until("slow --over 2s")
    shell.agents["m2"].kill()
    assert "lacks what was read on 1 of 3 machines: m2" in shell.until("slow --over 2s", 4)


def test_bad_options_and_a_stalled_agent_get_clear_errors(shell):
    shell.boot("--machines 1")
    for over in "0", "500us", "11s":
        assert "--over" in shell.run(f"slow --over {over}", 2)
    assert "--over" in shell.run("slow --over soon", 2)
    assert "no machine named" in shell.run("slow -m nowhere", 2)
    shell.agents["m0"].send_signal(signal.SIGSTOP)
    assert "it is stalled" in shell.run("slow", 4)
