"""A generator that its reader has simply left is done. One that failed is not."""

import asyncio
import contextlib
import os
import types

import pytest
from conftest import PATIENCE, fates, in_event_loop

from hearsay import AsyncWorker, Fate, TimedOut


def work(step, failing):
    if step == failing:
        raise LookupError


def until_idle(worker, failing):
    try:
        while True:
            yield work("decode", worker.receive(PATIENCE) and failing)
            work("commit", failing)
    except TimedOut:
        return


def with_finally(worker, failing):
    try:
        for _ in worker:
            yield work("decode", failing)
            work("commit", failing)
    finally:
        work("clean up", failing)


def with_both(worker, failing):
    try:
        while worker.receive(PATIENCE):
            yield work("decode", failing)
            work("commit", failing)
    except TimedOut:
        pass
    finally:
        work("clean up", failing)


def with_a_finally_inside_another(worker, failing):
    try:
        try:
            yield worker.receive(PATIENCE)
        finally:
            work("clean up", failing)
    finally:
        os.getpid()


def hiding_an_error(worker, failing):
    try:
        worker.receive(PATIENCE)
        with contextlib.suppress(LookupError):
            work("decode", failing)
        yield
    finally:
        os.getpid()


def leaving(jobs, worker, failing):
    for _ in jobs(worker, failing):
        break


def catching(jobs, worker, failing):
    try:
        for _ in jobs(worker, failing):
            pass
    except LookupError:
        pass


def trying_again_with_nothing_left(jobs, worker, failing):
    while True:
        try:
            for _ in jobs(worker, failing):
                pass
            return
        except LookupError:
            worker = types.SimpleNamespace(receive=lambda timeout: None)


def having_a_helper_go_on(jobs, worker, failing):
    def go_on():
        with contextlib.suppress(LookupError):
            next(held)

    held = jobs(worker, failing)
    for _ in held:
        go_on()
        break


GENERATORS = [until_idle, with_finally, with_both]


@pytest.mark.parametrize("jobs", GENERATORS)
def test_a_break_from_a_generator_with_a_try_is_orderly(w0, w1, jobs):
    w0.send(1, b"")
    with w1:
        leaving(jobs, w1, None)
    assert fates(w0) == [Fate.DELIVERED]


@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
@pytest.mark.parametrize(
    "consume, jobs, failing",
    [
        *((catching, jobs, step) for jobs in GENERATORS for step in ("decode", "commit")),
        *((having_a_helper_go_on, jobs, "commit") for jobs in GENERATORS),
        (trying_again_with_nothing_left, with_both, "decode"),
        (leaving, with_finally, "clean up"),
        (leaving, with_both, "clean up"),
        (leaving, with_a_finally_inside_another, "clean up"),
        (leaving, hiding_an_error, "decode"),
    ],
)
def test_a_generator_that_failed_confirms_nothing(w0, w1, consume, jobs, failing):
    w0.send(1, b"")
    with w1:
        consume(jobs, w1, failing)
    assert fates(w0) == [Fate.UNKNOWN]


@pytest.mark.parametrize("failing", [None, "decode", "clean up"])
@in_event_loop
async def test_an_async_generator_may_be_closed_before_the_worker(fleet, w0, failing):
    async def jobs():
        try:
            async for _ in worker:
                yield work("decode", failing)
        finally:
            is_closed.set()
            work("clean up", failing)

    async def consume():
        async for _ in jobs():
            break

    is_closed = asyncio.Event()
    w0.send(1, b"")
    async with AsyncWorker(fleet, "w1") as worker:
        await asyncio.gather(consume(), is_closed.wait(), return_exceptions=True)
    assert fates(w0) == [Fate.UNKNOWN if failing else Fate.DELIVERED]


async def decoded(worker):
    async for message in worker:
        yield message.payload


@pytest.mark.parametrize("failing", [None, "handle"])
@in_event_loop
async def test_the_task_that_awaits_a_step_under_wait_for_has_its_message(fleet, w0, failing):
    async def consume():
        for _ in range(2):
            await asyncio.wait_for(anext(jobs), PATIENCE)
        work("handle", failing)

    w0.send_to_all([1, 1], b"")
    async with AsyncWorker(fleet, "w1") as worker:
        jobs = decoded(worker)
        await asyncio.gather(consume(), return_exceptions=True)
    assert fates(w0) == [Fate.DELIVERED, Fate.UNKNOWN if failing else Fate.DELIVERED]


@pytest.mark.parametrize("failing", [None, "handle"])
@in_event_loop
async def test_that_task_may_close(fleet, w0, failing):
    w0.send(1, b"")
    async with AsyncWorker(fleet, "w1") as worker:
        jobs = decoded(worker)
        await asyncio.wait_for(anext(jobs), PATIENCE)
        try:
            work("handle", failing)
        except LookupError:
            await worker.close()
        else:
            await worker.close()
    assert fates(w0) == [Fate.UNKNOWN if failing else Fate.DELIVERED]


@in_event_loop
async def test_a_task_that_is_only_a_wait_for_has_handled_nothing(fleet, w0):
    w0.send(1, b"")
    async with AsyncWorker(fleet, "w1") as worker:
        jobs = decoded(worker)
        await asyncio.gather(asyncio.wait_for(anext(jobs), PATIENCE))
        await worker.close(0)
    assert fates(w0) == [Fate.UNKNOWN]
