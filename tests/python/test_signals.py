"""Each call here would wait for ever. Another thread sends SIGINT, so it needs the GIL too."""

import contextlib
import os
import signal
import subprocess
import sys
import threading
import time

import pytest
from conftest import PATIENCE, eventually

import hearsay


@contextlib.contextmanager
def interrupted(handler=signal.default_int_handler):
    previous = signal.signal(signal.SIGINT, handler)
    timer = threading.Timer(0.2, os.kill, (os.getpid(), signal.SIGINT))
    timer.start()
    try:
        yield
    finally:
        timer.cancel()
        signal.signal(signal.SIGINT, previous)


def test_receive(w0):
    with pytest.raises(KeyboardInterrupt), interrupted():
        w0.receive()
    w0.send(w0.id, b"still open")
    assert w0.receive(PATIENCE).payload == b"still open"


def test_send(w0):
    with pytest.raises(KeyboardInterrupt), interrupted():
        while True:
            w0.send(w0.find("w3"), bytes(100_000))


@pytest.mark.parametrize("call", [hearsay.Worker.flush, hearsay.Worker.close])
def test_flush_and_close(w0, w1, call):
    w0.send(w1.id, b"never read")
    with pytest.raises(KeyboardInterrupt), interrupted():
        call(w0, None)


def test_watch(w0):
    with pytest.raises(KeyboardInterrupt), interrupted(), w0.watch() as watch:
        list(watch)


def test_waiting_for_an_agent(fleet_file):
    with pytest.raises(KeyboardInterrupt), interrupted(), hearsay.Agent(fleet_file, "m0") as agent:
        agent.wait()


def test_opening_and_then_exit(fleet_file):
    program = f"""
import os, signal, threading, hearsay
signal.signal(signal.SIGINT, signal.default_int_handler)
threading.Timer(0.2, os.kill, (os.getpid(), signal.SIGINT)).start()
hearsay.Worker({str(fleet_file)!r}, "w0", timeout=None)
"""
    result = subprocess.run([sys.executable, "-c", program], timeout=PATIENCE)
    assert result.returncode == -signal.SIGINT


def test_a_handler_may_close_the_worker_that_is_waiting(w0):
    with interrupted(lambda *_: w0.close()):
        assert list(w0) == []


def test_opening_while_the_agent_has_just_stalled(fleet_file):
    def ends_promptly():
        agent.send_signal(signal.SIGCONT)
        hearsay.Worker(fleet_file, "w0", timeout=PATIENCE).close()
        agent.send_signal(signal.SIGSTOP)
        os.waitpid(agent.pid, os.WUNTRACED)
        began = time.monotonic()
        with pytest.raises(KeyboardInterrupt), interrupted():
            hearsay.Worker(fleet_file, "w0", timeout=None)
        return time.monotonic() - began < 0.7

    command = [os.environ["HEARSAY_PROGRAM"], "agent", "-f", fleet_file, "-m", "m0"]
    with hearsay.Agent(fleet_file, "m1"), subprocess.Popen(command) as agent:
        try:
            assert any(ends_promptly() for _ in range(10))  # A busy host may hold up any one.
        finally:
            agent.kill()


@pytest.fixture
def agent_process(fleet_file):
    command = [os.environ["HEARSAY_PROGRAM"], "agent", "-f", fleet_file, "-m", "m0"]
    with hearsay.Agent(fleet_file, "m1"), subprocess.Popen(command) as agent:
        yield agent
        agent.kill()


@contextlib.contextmanager
def paused(process):
    process.send_signal(signal.SIGSTOP)
    os.waitpid(process.pid, os.WUNTRACED)
    try:
        yield
    finally:
        process.send_signal(signal.SIGCONT)


@pytest.mark.parametrize("wish", ["join", "enter_group", "leave_group"])
def test_awaiting_a_change_of_the_fleet(fleet_file, agent_process, wish):
    w0 = hearsay.Worker(fleet_file, "w0", group="g", timeout=PATIENCE)
    call = {
        "join": lambda: hearsay.Worker(fleet_file, f"new{time.time_ns()}", join=True),
        "enter_group": lambda: hearsay.Worker(fleet_file, "w2", group=f"g{time.time_ns()}"),
        "leave_group": w0.leave_group,
    }[wish]

    def ends_promptly():
        eventually(lambda: w0.coverage().reliable)
        with paused(agent_process), pytest.raises(KeyboardInterrupt), interrupted():
            began = time.monotonic()
            call()
        return time.monotonic() - began < 0.3

    assert any(ends_promptly() for _ in range(10))  # A busy host may hold up any one.


def test_a_close_ends_an_exact_question(fleet_file, agent_process):
    def is_ended():
        w0 = hearsay.Worker(fleet_file, "w0", timeout=PATIENCE)
        eventually(lambda: w0.coverage().reliable)
        closer = threading.Timer(0.2, w0.close, (0,))
        # The question would last until the agent has been paused for a second.
        with paused(agent_process), pytest.raises((hearsay.Closed, hearsay.NoAgent)) as raised:
            closer.start()
            w0.freshest_exact(1, PATIENCE)
        closer.join()
        return raised.type is hearsay.Closed

    assert any(is_ended() for _ in range(10))  # A busy host may hold up any one.


def test_a_harmless_signal_costs_an_open_no_incarnation(fleet_file, agent_process):
    def open_and_close():
        with hearsay.Worker(fleet_file, "w0", timeout=PATIENCE) as worker:
            return worker.incarnation

    first = open_and_close()
    previous = signal.signal(signal.SIGALRM, lambda *_: None)
    signal.setitimer(signal.ITIMER_REAL, 0.0002, 0.0002)
    try:
        incarnations = [open_and_close() for _ in range(200)]
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
        signal.signal(signal.SIGALRM, previous)
    assert incarnations[-1] - first == len(incarnations)
