#!/usr/bin/env python3
"""Usage: plant-stages.py BUILD {room,window,repair,slots,queue} MS

Plants a delay in one stage between real agents, and prints what the workers' own clock measured
beside what `hearsay slow` says of the typical message. Run it under scripts/isolated.
"""

import contextlib
import json
import os
import re
import socket
import statistics
import struct
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path

BUILD = Path(sys.argv[1]).resolve()
sys.path.insert(0, str(BUILD / "python"))
import hearsay  # noqa: E402

DELAY = float(sys.argv[3]) / 1000
PHASE = 14  # `slow` covers the last ten seconds.
now = time.perf_counter


def run(line: str) -> str:
    return subprocess.run([BUILD / "bin/hearsay", *line.split()], stdout=-1, text=True).stdout


class Proxy:
    """Stands before both agents, and can hold up what either sends, or cut them apart."""

    def __init__(self) -> None:
        self.passes = [threading.Event(), threading.Event()]
        self.sockets: list[socket.socket] = []
        for each in self.passes:
            each.set()

    def divert(self, machine: int, port: int) -> str:
        listener = socket.create_server(("127.0.0.1", 0))
        threading.Thread(target=self.accept, args=(listener, machine, port), daemon=True).start()
        return f'address = "127.0.0.1:{listener.getsockname()[1]}", listen = "127.0.0.1:{port}"'

    def accept(self, listener: socket.socket, machine: int, port: int) -> None:
        while True:
            near, _ = listener.accept()
            with contextlib.suppress(OSError):
                far = socket.create_connection(("127.0.0.1", port))
                self.sockets += near, far
                for ends in (near, far, 1 - machine), (far, near, machine):
                    threading.Thread(target=self.copy, args=ends, daemon=True).start()

    def copy(self, source: socket.socket, sink: socket.socket, sender: int) -> None:
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while piece := source.recv(1 << 20):
                self.passes[sender].wait()
                sink.sendall(piece)

    def cut(self) -> None:
        while self.sockets:
            with contextlib.suppress(OSError):
                self.sockets.pop().shutdown(socket.SHUT_RDWR)


def boot(
    stack: contextlib.ExitStack, machines: int, options: str = "", proxy: Proxy | None = None
) -> list[hearsay.Worker]:
    folder = stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
    os.chdir(folder)
    run(f"init --machines {machines} --workers {machines} --run-dir {folder}/run {options}")
    if proxy:
        file, order, divert = Path("fleet.toml"), iter(range(machines)), proxy.divert
        address = re.compile(r'address = "127\.0\.0\.1:(\d+)"')
        file.write_text(address.sub(lambda at: divert(next(order), int(at[1])), file.read_text()))
    for machine in range(machines):
        line = [str(BUILD / "bin/hearsay"), "agent", "-m", f"m{machine}"]
        stack.callback(subprocess.Popen(line, stderr=subprocess.DEVNULL).kill)
    workers = [hearsay.Worker("fleet.toml", f"w{index}") for index in range(machines)]
    time.sleep(4)
    return workers


def measure(name: str, step: Callable[[], list[float]]) -> None:
    """Repeats a step that returns true waits."""
    end, waits = now() + PHASE, []
    while now() < end:
        found = step()
        waits += found if now() > end - 10 else []
    typical = json.loads(run("slow -m m0 --json"))["typical_ms"]
    low, median, high = (1000 * one for one in statistics.quantiles(waits))
    stages = ", ".join(f"{stage} {ms:.1f}" for stage, ms in typical.items() if ms >= 0.05)
    print(f"{name}: {median:.1f} ms ({low:.1f} to {high:.1f}, of {len(waits)}); traced {stages}")


def read(worker: hearsay.Worker) -> None:
    with worker.receive(timeout=10):
        pass


def room(stack: contextlib.ExitStack) -> None:
    """The queue is full, and its reader takes one message after the delay."""
    sender, reader = boot(stack, 2, "--spill-quota 0 --max-message-bytes 128KiB")
    payload, full = bytes(128 << 10), 0
    while reader.stats().unread == full:
        sender.send(reader.id, payload)
        full += 1
        time.sleep(0.1)
    for _ in range(full):
        read(reader)
    # The last did not fit, and one that was read keeps its place until the next is.
    full -= 2
    for _ in range(full):
        sender.send(reader.id, payload)
    time.sleep(0.1)

    def step() -> list[float]:
        began = now()
        sender.send(reader.id, payload)
        time.sleep(DELAY)
        read(reader)
        while reader.stats().unread < full and now() < began + 1:
            time.sleep(0.0001)
        wait = now() - began
        time.sleep(0.06)
        return [wait]

    measure("until queued", step)


def window(stack: contextlib.ExitStack) -> None:
    """A message that is larger than the largest window, while the acknowledgements are held."""
    proxy = Proxy()
    sender, reader = boot(stack, 2, "--max-message-bytes 3MiB --worker-memory 128MiB", proxy)
    payload = bytes(3 << 20)

    def step(delay: float) -> list[float]:
        proxy.passes[1].clear()
        began = now()
        sender.send(reader.id, payload)
        time.sleep(delay)
        proxy.passes[1].set()
        read(reader)
        wait = now() - began
        time.sleep(0.15)
        return [wait]

    measure("held for 10 ms", lambda: step(0.01))
    measure("and for the delay", lambda: step(0.01 + DELAY))


def repair(stack: contextlib.ExitStack) -> None:
    """The message is lost with its connection, which is cut after the delay."""
    proxy = Proxy()
    sender, reader = boot(stack, 2, proxy=proxy)

    def step() -> list[float]:
        proxy.passes[0].clear()
        began = now()
        sender.send(reader.id, b"x")
        time.sleep(DELAY)
        proxy.cut()
        proxy.passes[0].set()
        read(reader)
        wait = now() - began
        time.sleep(1.1)
        return [wait]

    measure("whole wait", step)


def slots(stack: contextlib.ExitStack) -> None:
    """A square whose slots are as long as the delay. Each worker sends to one other."""
    slot = f"{DELAY * 1e6:.0f}us"
    os.environ[
        "HEARSAY_TUNING"
    ] = f"largest_mesh=2,most_at_once=1,shortest_slot={slot},longest_slot={slot}"
    workers = boot(stack, 4)

    def step(across: int) -> list[float]:
        waits = []
        for worker in workers:
            worker.send(worker.id ^ across, struct.pack("d", now()))
            while message := worker.try_receive():
                with message:
                    waits.append(now() - struct.unpack("d", message.payload)[0])
        time.sleep(0.0003)
        return waits

    measure("one hop", lambda: step(1))
    measure("two hops", lambda: step(3))


def queue(stack: contextlib.ExitStack) -> None:
    """The reader makes other calls for the delay."""
    sender, reader = boot(stack, 2)

    def step() -> list[float]:
        began = now()
        sender.send(reader.id, b"x")
        while now() < began + DELAY:
            reader.tick()
        read(reader)
        wait = now() - began
        time.sleep(0.06)
        return [wait]

    measure("whole wait", step)


with contextlib.ExitStack() as everything:
    {plant.__name__: plant for plant in (room, window, repair, slots, queue)}[sys.argv[2]](
        everything
    )
