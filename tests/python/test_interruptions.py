"""A message or a failure is handed over once, whenever a signal handler raises or memory ends."""

import asyncio
import contextlib
import os
import signal

import pytest
from conftest import PATIENCE, eventually, fates, run_and_send

import hearsay
from hearsay import Confirm, Fate

PACKAGE = os.path.dirname(hearsay.__file__)


class Interruption(BaseException):
    pass


class Storm:
    """A signal every 50 µs, whose handler raises if it has interrupted the package's own code."""

    def __init__(self):
        self.count = 0
        self.is_on = False
        self.has_hit = False

    def arm(self):
        """Not just after a hit, so that a slow host gets on too."""
        self.is_on, self.has_hit = not self.has_hit, False

    def handle(self, number, frame):
        if self.is_on and frame.f_code.co_filename.startswith(PACKAGE):
            self.is_on, self.has_hit = False, True
            self.count += 1
            raise Interruption

    def __enter__(self):
        self.previous = signal.signal(signal.SIGALRM, self.handle)
        signal.setitimer(signal.ITIMER_REAL, 50e-6, 50e-6)
        return self

    def __exit__(self, *error):
        signal.setitimer(signal.ITIMER_REAL, 0)
        signal.signal(signal.SIGALRM, self.previous)


def queue_up(sender, receiver, count):
    for _ in range(count):
        sender.send(receiver.id, b"")
    eventually(lambda: receiver.stats().unread == count)


@pytest.mark.parametrize("mode", Confirm)
@pytest.mark.parametrize("call", ["receive", "try_receive", "for"])
def test_an_interrupted_receive_has_taken_nothing(w0, open_worker, mode, call):
    worker, storm, messages = open_worker("w1", confirm=mode), Storm(), []
    while storm.count < 200:
        queue_up(w0, worker, 2000)
        with storm:
            while worker.stats().unread:
                with contextlib.suppress(Interruption):
                    storm.arm()
                    if call == "for":
                        for message in worker:
                            break
                    else:
                        message = worker.receive() if call == "receive" else worker.try_receive()
                    storm.is_on = False
                    messages.append(message)
                    if mode is Confirm.ONE_AT_A_TIME:
                        worker.confirm(message)
    assert [message.id.number for message in messages] == list(range(1, w0.stats().sent + 1))
    for message in {Confirm.MANUAL: messages[-1:], Confirm.INDIVIDUAL: messages}.get(mode, []):
        worker.confirm(message.id)
    worker.close()
    assert set(fates(w0)) == {Fate.DELIVERED}


def test_an_interrupted_receive_of_a_task_has_taken_nothing(fleet, w0):
    async def read():
        worker, storm, count = await hearsay.AsyncWorker(fleet, "w1"), Storm(), 0
        while storm.count < 200:
            queue_up(w0, worker, 2000)
            with storm:
                while worker.stats().unread:
                    with contextlib.suppress(Interruption):
                        storm.arm()
                        message = await worker.receive()
                        storm.is_on = False
                        worker.confirm(message)
                        count += 1
        worker.abandon()
        return count

    assert asyncio.run(read()) == w0.stats().sent


def test_an_interrupted_call_of_outcomes_has_taken_nothing(w0):
    storm, told = Storm(), []
    with storm:
        while storm.count < 200:
            w0.send_to_all([1, 2, 3], b"", expires=0)
            with contextlib.suppress(hearsay.Undelivered):
                w0.flush(PATIENCE)
            for _ in range(200):  # A call is too short to be hit often.
                with contextlib.suppress(Interruption):
                    storm.arm()
                    told += w0.outcomes()
                    storm.is_on = False
    assert sum(one.last.number - one.first.number + 1 for one in told) == w0.stats().sent


@pytest.mark.skipif("LD_PRELOAD" in os.environ, reason="a sanitizer needs all of the address space")
def test_a_message_that_finds_no_memory_comes_with_the_next_receive(fleet, w0):
    payload = os.urandom(1 << 20)
    program = """
        import resource, sys, hearsay
        worker = hearsay.Worker(FLEET, "w1")
        limit = resource.getrlimit(resource.RLIMIT_AS)
        while not worker.stats().unread:
            pass
        resource.setrlimit(resource.RLIMIT_AS, (0, limit[1]))
        try:
            worker.receive()
        except MemoryError:
            resource.setrlimit(resource.RLIMIT_AS, limit)
            with worker.receive(1) as message:
                print(len(message.payload))
        worker.close()"""
    assert run_and_send(fleet, program, w0, payload) == f"{len(payload)}\n"
    assert fates(w0) == [Fate.DELIVERED]
