"""Loops that catch timeouts, or open the worker again, leave no doubt about work that was done."""

import asyncio
import contextlib
import sys

import pytest
from conftest import PATIENCE, fates, in_event_loop

from hearsay import AsyncWorker, Evicted, Fate, Worker


def work(error):
    if error:
        raise error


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
