"""Handlers that something else runs: hidden and eager tasks, callbacks, and foreign code."""

import _thread
import asyncio
import contextlib
import ctypes
import gc
import os
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import PATIENCE, eventually, fates, in_event_loop, work

from hearsay import AsyncWorker, Confirm, Fate, Message


@pytest.mark.parametrize("depth", [1, 2])
@pytest.mark.parametrize("error", [None, LookupError])
@in_event_loop
async def test_a_message_that_comes_through_wait_for_is_its_callers(fleet, w0, depth, error):
    async def next_job(depth):
        job = asyncio.wait_for(next_job(depth - 1), PATIENCE) if depth else worker.receive()
        return await job

    async def consume():
        await next_job(depth)
        taken.set()
        await asked.wait()
        work(error)

    taken, asked = asyncio.Event(), asyncio.Event()
    w0.send(1, b"")
    async with AsyncWorker(fleet, "w1") as worker:
        consumer = asyncio.create_task(consume())
        await taken.wait()
        worker.try_receive()
        asked.set()
        await asyncio.wait([consumer])
    assert fates(w0) == [Fate.UNKNOWN if error else Fate.DELIVERED]


@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
@pytest.mark.parametrize("caller", ["plain", "under a try", "unnamed"])
@pytest.mark.parametrize("error", [None, LookupError])
def test_an_error_that_a_dispatcher_in_c_has_caught_is_not_dealt_with(w0, w1, caller, error):
    dispatch = ctypes.CFUNCTYPE(None)(lambda: work(w1.receive(PATIENCE) and error))

    def plain():
        dispatch()
        w1.try_receive()

    def under_a_try():
        with contextlib.suppress(OSError):
            dispatch()
        w1.try_receive()

    def unnamed():
        [dispatch][0]()
        w1.try_receive()

    w0.send(1, b"")
    {"plain": plain, "under a try": under_a_try, "unnamed": unnamed}[caller]()
    w1.close()
    assert fates(w0) == [Fate.UNKNOWN if error else Fate.DELIVERED]


@pytest.mark.parametrize("starter", ["a callback", "the main task", "a task that ends"])
@pytest.mark.parametrize("failing", [None, 1, 2])
@in_event_loop
async def test_a_done_callback_confirms_only_by_asking_again(fleet, w0, starter, failing):
    def ask():
        receives.append(asyncio.ensure_future(worker.receive()))
        receives[-1].add_done_callback(on_message)

    async def ask_and_end():
        ask()

    def on_message(future):
        if not future.cancelled():
            number = future.result().id.number
            if number in (failing, 2):
                is_over.set()
            work(number == failing and LookupError)
            ask()

    receives, is_over = [], asyncio.Event()
    async with AsyncWorker(fleet, "w1") as worker:
        if starter == "a callback":
            asyncio.get_running_loop().call_soon(ask)
        elif starter == "the main task":
            ask()
        else:
            await asyncio.create_task(ask_and_end())
        w0.send_to_all([1] * (failing or 2), b"")
        await is_over.wait()
        receives.pop().cancel()
    done = 2 if failing is None else failing - 1
    assert fates(w0) == [Fate.DELIVERED] * done + [Fate.UNKNOWN] * (failing is not None)


@in_event_loop
async def test_a_task_answers_for_a_receive_that_asyncio_calls_for_it(fleet, w0):
    async def consume():
        asyncio.Handle(lambda: worker.try_receive(), [], asyncio.get_running_loop())._run()
        raise LookupError

    w0.send(1, b"")
    async with AsyncWorker(fleet, "w1") as worker:
        eventually(lambda: worker.stats().unread)
        await asyncio.wait([asyncio.create_task(consume())])
    assert fates(w0) == [Fate.UNKNOWN]


@pytest.mark.skipif(sys.version_info < (3, 12), reason="it has no eager tasks")
@pytest.mark.parametrize("by_factory", [False, True])
@in_event_loop
async def test_an_eager_tasks_first_message_is_its_own(fleet, w0, by_factory):
    async def consume():
        await worker.receive()
        await asyncio.sleep(0)
        worker.try_receive()

    loop = asyncio.get_running_loop()
    async with AsyncWorker(fleet, "w1") as worker:
        if by_factory:
            loop.set_task_factory(asyncio.eager_task_factory)
            consumer = asyncio.create_task(consume())
        else:
            consumer = asyncio.Task(consume(), loop=loop, eager_start=True)
        w0.send(1, b"")
        await consumer
    assert fates(w0) == [Fate.DELIVERED]


@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
@pytest.mark.parametrize("error", [None, LookupError])
def test_a_thread_that_threading_did_not_start_can_return(w0, w1, error):
    def job():
        threads.append(threading.get_native_id())
        work(w1.receive(PATIENCE) and error)

    threads = []
    w0.send(1, b"")
    _thread.start_new_thread(job, ())
    eventually(lambda: threads and not os.path.exists(f"/proc/self/task/{threads[0]}"))
    w1.close()
    assert fates(w0) == [Fate.UNKNOWN if error else Fate.DELIVERED]


def test_close_gives_a_handler_time_to_confirm_individually(w0, open_worker, monkeypatch):
    def handle():
        eventually(lambda: worker._closure)
        worker.confirm(message.id)

    monkeypatch.setattr("hearsay._base_worker.HANDLER_GRACE", PATIENCE)
    worker = open_worker("w1", confirm=Confirm.INDIVIDUAL)
    w0.send(1, b"")
    message = worker.receive(PATIENCE)
    with ThreadPoolExecutor(1) as pool:
        job = pool.submit(handle)
        worker.close(PATIENCE)
    job.result()
    assert fates(w0) == [Fate.DELIVERED]


def hands_of(worker):
    gc.collect()
    return len(worker._confirming._hands) + len(worker._confirming._ended)


def test_jobs_that_raise_leave_no_payload_and_can_still_be_confirmed(w0, open_worker):
    def job():
        ids.append(worker.receive(PATIENCE).id)
        raise LookupError

    worker, ids = open_worker("w1", confirm=Confirm.MANUAL), []
    w0.send_to_all([1] * 50, b"")
    with ThreadPoolExecutor(1) as pool:
        for _ in range(50):
            pool.submit(job)
    assert hands_of(worker) <= 1
    for id in (ids[0], ids[1], ids[3]):
        worker.confirm(id)
    worker.close()
    assert fates(w0) == [Fate.DELIVERED] * 2 + [Fate.UNKNOWN] * 48


@pytest.mark.parametrize("confirms", [False, True])
@in_event_loop
async def test_a_closed_generator_is_let_go_and_confirms_nothing(fleet, w0, confirms):
    async def jobs():
        async for message in worker:
            yield message

    w0.send_to_all([1] * 5, b"")
    async with AsyncWorker(fleet, "w1") as worker:
        for _ in range(5):
            async with contextlib.aclosing(jobs()) as source:
                (message,) = await asyncio.gather(anext(source))
                assert isinstance(message, Message)
                if confirms:
                    worker.confirm(message.id)
        worker.try_receive()
        assert hands_of(worker) == 0
    assert fates(w0) == [Fate.DELIVERED if confirms else Fate.UNKNOWN] * 5
