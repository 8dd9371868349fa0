"""Messages a second between two processes, with one call for each: Hearsay against pyzmq.

Both go over loopback TCP. Hearsay adds two agents, TLS, knowledge and an outcome for each message.
The rate is taken at the receiver, from its first message to its last.
"""

import argparse
import asyncio
import contextlib
import functools
import os
import socket
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import NamedTuple

import zmq
import zmq.asyncio

import hearsay


class Load(NamedTuple):
    programs: Path
    fleet: Path
    address: str
    messages: int
    payload: bytes

    def rate_since(self, first_arrival: float) -> float:
        return (self.messages - 1) / (time.perf_counter() - first_arrival)


# Each side returns the rate if it is the receiver.
Side = Callable[[Load, bool], float]


def with_hearsay(load: Load, receiving: bool) -> float:
    with hearsay.Worker(load.fleet, "w1" if receiving else "w0") as worker:
        if not receiving:
            peer, payload = worker.find("w1"), load.payload
            for _ in range(load.messages):
                worker.send(peer, payload)
            worker.flush()
            return 0
        worker.confirm(worker.receive())
        started = time.perf_counter()
        for _ in range(load.messages - 1):
            with worker.receive() as message:
                payload = message.payload
        assert payload == load.payload
        return load.rate_since(started)


def with_hearsay_asyncio(load: Load, receiving: bool) -> float:
    async def run() -> float:
        async with hearsay.AsyncWorker(load.fleet, "w1" if receiving else "w0") as worker:
            if not receiving:
                peer, payload = worker.find("w1"), load.payload
                for _ in range(load.messages):
                    await worker.send(peer, payload)
                await worker.flush()
                return 0
            worker.confirm(await worker.receive())
            started = time.perf_counter()
            for _ in range(load.messages - 1):
                with await worker.receive() as message:
                    payload = message.payload
            assert payload == load.payload
            return load.rate_since(started)

    return asyncio.run(run())


def with_pyzmq(load: Load, receiving: bool) -> float:
    with zmq.Context() as context, context.socket(zmq.PULL if receiving else zmq.PUSH) as channel:
        payload = load.payload
        if not receiving:
            channel.connect(load.address)
            for _ in range(load.messages):
                channel.send(payload)
            return 0
        channel.bind(load.address)
        channel.recv()
        started = time.perf_counter()
        for _ in range(load.messages - 1):
            payload = channel.recv()
        assert payload == load.payload
        return load.rate_since(started)


def with_pyzmq_asyncio(load: Load, receiving: bool) -> float:
    async def run(channel: zmq.asyncio.Socket) -> float:
        payload = load.payload
        if not receiving:
            channel.connect(load.address)
            for _ in range(load.messages):
                await channel.send(payload)
            return 0
        channel.bind(load.address)
        await channel.recv()
        started = time.perf_counter()
        for _ in range(load.messages - 1):
            received = await channel.recv()
        assert received == load.payload
        return load.rate_since(started)

    with zmq.asyncio.Context() as context:
        with context.socket(zmq.PULL if receiving else zmq.PUSH) as channel:
            return asyncio.run(run(channel))


def with_program(program: str, load: Load, receiving: bool) -> float:
    role = "receive" if receiving else "send"
    arguments = [role, str(load.fleet), str(load.messages), str(len(load.payload))]
    return float(subprocess.check_output([load.programs / program, *arguments]))


SIDES: dict[str, Side] = {
    "Hearsay, C": functools.partial(with_program, "c_stream"),
    "Hearsay, Go": functools.partial(with_program, "go_stream"),
    "Hearsay, Python": with_hearsay,
    "pyzmq": with_pyzmq,
    "Hearsay, asyncio": with_hearsay_asyncio,
    "pyzmq, asyncio": with_pyzmq_asyncio,
}


@contextlib.contextmanager
def running_fleet(program: Path) -> Iterator[Path]:
    with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryDirectory(
        dir="/dev/shm"
    ) as run:
        fleet = Path(folder, "fleet.toml")
        options = ["--machines", "2", "--workers", "2", "--run-dir", run]
        subprocess.check_output([program, "init", "-f", fleet, *options])
        with subprocess.Popen([program, "up", "-f", fleet], stdout=subprocess.DEVNULL) as agents:
            try:
                yield fleet
            finally:
                agents.terminate()


def free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as server:
        return f"tcp://127.0.0.1:{server.getsockname()[1]}"


def measure(side: Side, load: Load) -> float:
    with ProcessPoolExecutor(2) as pool:
        receiver, sender = (pool.submit(side, load, receiving) for receiving in (True, False))
        sender.result()
        return receiver.result()


def build_go_stream(build: Path) -> None:
    top = Path(__file__).resolve().parents[2]
    command = ["go", "build", "-o", str(build / "bin/go_stream"), "./internal/stream"]
    subprocess.check_call([top / "scripts/with-go", build, *command], cwd=top / "go")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build", type=Path, help="the build folder")
    parser.add_argument("--messages", type=int, default=500_000)
    parser.add_argument("--payload", type=int, default=200, metavar="BYTES")
    parser.add_argument("--repeats", type=int, default=5)
    options = parser.parse_args()
    if options.messages < 2 or options.payload < 0 or options.repeats < 1:
        parser.error("it takes at least 2 messages, 0 bytes and 1 repeat")

    build_go_stream(options.build.resolve())
    programs = options.build / "bin"
    rates: dict[str, list[float]] = {name: [] for name in SIDES}
    with running_fleet(programs / "hearsay") as fleet:
        for _ in range(options.repeats):
            for name, side in SIDES.items():
                payload = os.urandom(options.payload)
                load = Load(programs, fleet, free_address(), options.messages, payload)
                rates[name].append(measure(side, load))
    print(f"{'messages a second':20}{'median':>12}{'least':>12}{'most':>12}")
    for name, runs in rates.items():
        print(f"{name:20}{statistics.median(runs):12,.0f}{min(runs):12,.0f}{max(runs):12,.0f}")


if __name__ == "__main__":
    main()
