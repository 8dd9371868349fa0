"""Loops that catch timeouts, or open the worker again, leave no doubt about work that was done."""

import asyncio
import contextlib
import sys
import time

import pytest
from conftest import PATIENCE, fates, in_event_loop, work

from hearsay import AsyncWorker, Evicted, Fate, Worker


async def by_wait_for(worker, error):
    stop = False
    while not stop:
        try:
            await asyncio.wait_for(worker.receive(), 0.01)
        except TimeoutError:
            continue
        stop = not work(error)
    work(None)


async def with_the_work_in_the_try(worker, error):
    stop = False
    while not stop:
        try:
            await asyncio.wait_for(worker.receive(), PATIENCE)
            stop = not work(error)
        except TimeoutError:
            stop = True
    work(None)


async def with_the_work_in_a_coroutine_that_is_waited_for(worker, error):
    async def handle(receiving):
        await receiving
        work(error)

    try:
        await asyncio.wait_for(handle(worker.receive()), PATIENCE)
    except TimeoutError:
        pass
    work(None)


async def with_a_signal_as_wait_for_ends(worker, error):
    def interrupt(frame, event, _):
        if event == "line" and worker.stats().received:
            raise error
        return interrupt if frame.f_code is asyncio.wait_for.__code__ else None

    before = sys.gettrace()
    sys.settrace(interrupt)
    try:
        await asyncio.wait_for(worker.receive(), PATIENCE)
    except TimeoutError:
        pass
    sys.settrace(before)


@pytest.mark.parametrize(
    "consume, error",
    [
        (by_wait_for, None),
        (with_the_work_in_the_try, TimeoutError),
        (with_the_work_in_a_coroutine_that_is_waited_for, TimeoutError),
        (with_a_signal_as_wait_for_ends, TimeoutError),
    ],
)
@in_event_loop
async def test_a_wait_for_that_has_returned_is_part_of_the_receive(fleet, w0, consume, error):
    async with AsyncWorker(fleet, "w1") as worker:
        asyncio.get_running_loop().call_later(0.03, w0.send, 1, b"")
        await consume(worker, error)
    assert fates(w0) == [Fate.UNKNOWN if error else Fate.DELIVERED]


@pytest.mark.parametrize("error", [None, Evicted])
def test_a_retry_round_the_workers_own_block(fleet, w0, error):
    w0.send(1, b"")
    stop = False
    while True:
        try:
            with Worker(fleet, "w1") as worker:
                while not stop:
                    stop = bool(worker.receive(PATIENCE))
                    work(error)
            break
        except Evicted:
            pass
    assert fates(w0) == [Fate.UNKNOWN if error else Fate.DELIVERED]


@pytest.mark.parametrize("error", [None, Evicted])
@in_event_loop
async def test_a_retry_round_an_async_workers_own_block(fleet, w0, error):
    w0.send(1, b"")
    stop = False
    while True:
        try:
            async with AsyncWorker(fleet, "w1") as worker:
                while not stop:
                    stop = bool(await worker.receive(PATIENCE))
                    work(error)
            break
        except Evicted:
            pass
    assert fates(w0) == [Fate.UNKNOWN if error else Fate.DELIVERED]


def test_a_block_that_was_anothers_at_the_receive_rules_out_no_catch(w0, w1):
    w0.send(1, b"")
    for manager in (contextlib.nullcontext(), w1):
        try:
            with manager:
                if manager is not w1:
                    work(w1.receive(PATIENCE) and Evicted)
        except Evicted:
            pass
    assert fates(w0) == [Fate.UNKNOWN]


class Work:
    """Any use of it is work, which fails once there is a message."""

    def __init__(self, worker):
        self.worker = worker

    def __call__(self, *_):
        work(self.worker.stats().received and TimeoutError)
        return PATIENCE

    __sub__ = __call__
    result = property(__call__)

    def __iter__(self):
        yield self()

    def next_job(self):
        return self.worker.receive(PATIENCE)

    def work_and_next_job(self):
        return self.worker.receive(self())


class Counting(Worker):
    count = 0

    def receive(self, timeout):
        message = super().receive(timeout)
        self.count += 1
        return message


class Working(Worker):
    def receive(self, timeout):
        Work(self)()
        return super().receive(timeout)


class CountingAndWorking(Counting, Working):
    pass


@pytest.mark.parametrize(
    "kind, statement, fate",
    [
        (Worker, "worker.receive(end - time.monotonic())", Fate.DELIVERED),
        (Worker, "worker.receive(timeout=max(0, end - time.monotonic()) + 1)", Fate.DELIVERED),
        (Worker, "job.next_job()", Fate.DELIVERED),
        (Counting, "worker.receive(60)", Fate.DELIVERED),
        (Worker, "worker.receive(job())", Fate.UNKNOWN),
        (Worker, "worker.receive(job - 1)", Fate.UNKNOWN),
        (Worker, "worker.receive(max(job))", Fate.UNKNOWN),
        (Worker, "worker.receive(job.result)", Fate.UNKNOWN),
        (Worker, "job.result; worker.receive(60)", Fate.UNKNOWN),
        (Worker, "job.work_and_next_job()", Fate.UNKNOWN),
        (Working, "worker.receive(60)", Fate.UNKNOWN),
        (CountingAndWorking, "worker.receive(60)", Fate.UNKNOWN),
    ],
)
def test_a_try_round_a_receive_leaves_doubt_only_if_work_is_in_it(fleet, w0, kind, statement, fate):
    source = f"""def consume(worker, job, end, turns):
        while turns:
            turns -= 1
            try:
                {statement}
            except TimeoutError:
                continue
        str()"""
    exec(source, names := {"time": time})
    w0.send(1, b"")
    with kind(fleet, "w1") as worker:
        turns = 1 if fate == Fate.DELIVERED else 2
        names["consume"](worker, Work(worker), time.monotonic() + PATIENCE, turns)
    assert fates(w0) == [fate]
