import asyncio
import contextlib
import functools
import os
import subprocess
import sys
import tempfile
import textwrap
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from ports import ports_kept

import hearsay

PATIENCE = 60


@contextlib.contextmanager
def new_fleet_file(folder, *more_options, machines=2):
    """Of two machines, w0 and w2 are on m0, and w1 and w3 on m1. No agent is running."""
    file = folder / "fleet.toml"
    with tempfile.TemporaryDirectory(prefix="hearsay-test-", dir="/dev/shm") as run_folder:
        options = ["-f", file, f"--machines={machines}", "--workers", "4", "--run-dir", run_folder]
        subprocess.run([os.environ["HEARSAY_PROGRAM"], "init", *options, *more_options], check=True)
        with ports_kept(file):
            yield file


@pytest.fixture
def fleet_options():
    return []


# For messages that are sent before their receiver starts. On a busy host, importing gevent can take
# longer than the default timeout.
slow_to_start = pytest.mark.parametrize(
    "fleet_options", [["--delivery-timeout", f"{PATIENCE}s"]], ids=["patient"]
)


@pytest.fixture
def fleet_file(tmp_path, fleet_options):
    with new_fleet_file(tmp_path, *fleet_options) as file:
        yield file


@pytest.fixture
def fleet(fleet_file):
    with hearsay.Agent(fleet_file, "m0"), hearsay.Agent(fleet_file, "m1"):
        yield fleet_file


@pytest.fixture
def open_worker(fleet):
    opened = []

    def open_worker(name, **options):
        opened.append(hearsay.Worker(fleet, name, timeout=PATIENCE, **options))
        return opened[-1]

    yield open_worker
    for worker in opened:
        worker.abandon()


@pytest.fixture
def w0(open_worker):
    return open_worker("w0")


@pytest.fixture
def w1(open_worker):
    return open_worker("w1")


@pytest.fixture
def parent(fleet_file):
    """w0, in a process that can fork: its agents are programs, not threads.

    A child would wait for good for any lock of the sanitizer that a thread held at the fork.
    """
    with contextlib.ExitStack() as stack:
        for machine in ("m0", "m1"):
            command = [os.environ["HEARSAY_PROGRAM"], "agent", "-f", fleet_file, "-m", machine]
            stack.callback(stack.enter_context(subprocess.Popen(command)).kill)
        worker = hearsay.Worker(fleet_file, "w0", timeout=PATIENCE)
        stack.callback(worker.abandon)
        yield worker


def eventually(condition):
    deadline = time.monotonic() + PATIENCE
    while not (result := condition()):
        assert time.monotonic() < deadline
        time.sleep(0.005)
    return result


def fates(sender):
    """Of each message that it has sent, once all have one."""
    with contextlib.suppress(hearsay.Undelivered):
        sender.flush(PATIENCE)
    return [
        outcome.fate
        for outcome in sender.outcomes()
        for _ in range(outcome.first.number, outcome.last.number + 1)
    ]


def take(worker):
    """Receives a message, and confirms it."""
    with worker.receive(PATIENCE) as message:
        return message


async def take_in_task(worker):
    with await worker.receive() as message:
        return message


def work(error):
    if error:
        raise error


def run(fleet, program):
    source = f"FLEET = {str(fleet)!r}\n" + textwrap.dedent(program)
    command = [sys.executable, "-X", "dev", "-c", source]
    result = subprocess.run(command, timeout=PATIENCE, capture_output=True, text=True)
    assert result.returncode == 0 and "Error" not in result.stderr, result.stderr
    return result.stdout


def run_and_send(fleet, program, sender, payload):
    """Sends once the program has opened w1, which may take longer than a message waits."""
    with ThreadPoolExecutor() as pool:
        running = pool.submit(run, fleet, program)
        eventually(lambda: running.done() or sender.presence(1).incarnation != 0)
        sender.send(1, payload)
        return running.result()


def in_event_loop(test):
    @functools.wraps(test)
    def start(**fixtures):
        asyncio.run(asyncio.wait_for(test(**fixtures), PATIENCE))

    return start
