"""A call that is interrupted or held up half way loses no result, and gains no time."""

import asyncio
import os
import signal
import threading
import time
import types
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import PATIENCE, fates, in_event_loop, take

import hearsay
from hearsay import Fate, _native, _waiting


class Interruption(BaseException):
    pass


@pytest.mark.parametrize("call", ["flush", "close"])
def test_a_failure_that_an_interrupted_flush_found_is_raised_by_the_next(w0, w1, monkeypatch, call):
    def flush_first(*arguments, native=_native.flush_first):
        try:
            return native(*arguments)
        except hearsay.Undelivered:
            raise Interruption from None

    w0.send(1, b"fails")
    w1.reject(w1.receive(PATIENCE))
    with monkeypatch.context() as patch, pytest.raises(Interruption):
        patch.setattr(_native, "flush_first", flush_first)
        w0.flush(PATIENCE)
    w0.send(1, b"succeeds")
    w1.confirm(w1.receive(PATIENCE))
    with pytest.raises(hearsay.Undelivered):
        getattr(w0, call)(PATIENCE)
    w0.close(PATIENCE)


def test_an_interrupted_wait_has_taken_no_reply(w0, w1):
    def interrupt(number, frame):
        if frame.f_code.co_filename.startswith(os.path.dirname(hearsay.__file__)):
            raise Interruption

    def signal_and_answer():
        with w1.receive(PATIENCE) as message:
            time.sleep(0.01)
            signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)
            w1.reply(message, b"answer", PATIENCE)

    previous = signal.signal(signal.SIGUSR1, interrupt)
    with ThreadPoolExecutor(1) as pool:
        for _ in range(20):
            request = w0.try_request(1, b"", PATIENCE)
            pool.submit(signal_and_answer)
            try:
                reply = w0.wait_for_reply(request)
            except Interruption:
                reply = w0.wait_for_reply(request)
            assert reply.payload == b"answer"
    signal.signal(signal.SIGUSR1, previous)


def test_a_pause_in_a_send_does_not_put_off_the_expiry(w0, w1, monkeypatch):
    def send(*arguments, native=_native.send):
        time.sleep(1.1)
        return native(*arguments)

    monkeypatch.setattr(_native, "send", send)
    w0.send(1, b"stale", expires=1)
    w0.send(1, b"live")
    with w1.receive(PATIENCE) as message:
        assert message.payload == b"live"
    assert fates(w0) == [Fate.NOT_DELIVERED, Fate.DELIVERED]


def test_an_exception_out_of_send_to_all_does_not_keep_the_worker_open(fleet):
    with pytest.raises(TypeError) as kept, hearsay.Worker(fleet, "w0", timeout=PATIENCE) as worker:
        worker.send_to_all([1], "text")
    hearsay.Worker(fleet, "w0", timeout=PATIENCE).close()
    assert kept.traceback


def test_a_name_in_use_is_waited_for_also_after_a_long_wait_for_the_agent(monkeypatch):
    def attempt():
        if len(refusals) == 3:
            clock.now += 2 * _waiting.DYING_TIME
        if refusals:
            raise refusals.pop()

    refusals = [hearsay.NameInUse, hearsay.NameInUse, hearsay.NoAgent]
    clock = types.SimpleNamespace(now=0.0, monotonic=lambda: clock.now, sleep=lambda seconds: None)
    monkeypatch.setattr(_waiting, "time", clock)
    _waiting.open_patiently(attempt, PATIENCE)


@in_event_loop
async def test_of_the_replies_that_wait_for_one_asker_only_one_keeps_trying(fleet, monkeypatch):
    tries = []
    async with hearsay.AsyncWorker(fleet, "w0", timeout=PATIENCE) as server:
        monkeypatch.setattr(_native, "reply", lambda _, request, *rest: tries.append(request))
        requests = [hearsay.MessageId(1, 0, 1, number, hearsay.Track.URGENT) for number in (1, 2)]
        tasks = [asyncio.create_task(server.reply(request, b"")) for request in requests]
        while tries.count(requests[0]) < 10:
            await asyncio.sleep(0.01)
        for task in tasks:
            task.cancel()
    assert tries.count(requests[1]) == 1


@in_event_loop
async def test_a_request_does_not_overtake_an_urgent_send(fleet, w1):
    async with hearsay.AsyncWorker(fleet, "w0", timeout=PATIENCE) as asker:
        for _ in range(70):
            sending = asyncio.create_task(asker.send(1, b"", urgent=True))
            asking = asyncio.create_task(asker.request(1, b""))
            await sending
            await asyncio.sleep(0)
            assert [take(w1).is_request, take(w1).is_request] == [False, True]
            asking.cancel()


@in_event_loop
async def test_no_other_task_takes_the_sign_that_the_first_asker_sleeps_for(fleet, w1, monkeypatch):
    async with hearsay.AsyncWorker(fleet, "w0", timeout=PATIENCE) as asker:
        tasks = [asyncio.create_task(asker.request(1, b"")) for _ in range(2)]
        await asyncio.sleep(0)
        first, second = take(w1), take(w1)

        def next_finished_request(handle, native=_native.next_finished_request):
            if (finished := native(handle)) == second.id:
                asyncio.get_running_loop().call_soon(answer_first)
            if finished == first.id:
                assert asyncio.current_task() is tasks[0]
            return finished

        def answer_first():
            w1.reply(first, b"")
            time.sleep(0.2)

        monkeypatch.setattr(_native, "next_finished_request", next_finished_request)
        w1.reply(second, b"")
        await asyncio.gather(*tasks)


def test_an_observer_opens_once_its_holders_are_no_longer_awaited(fleet, monkeypatch):
    def freshest_all(*arguments):
        return [types.SimpleNamespace(coverage=types.SimpleNamespace(doubt=doubts.pop()))]

    doubts = [hearsay.Doubt.NONE, hearsay.Doubt.AWAITED]
    monkeypatch.setattr(_native, "freshest_all", freshest_all)
    monkeypatch.setattr(hearsay._queries, "LONGEST_FIRST_WAIT", PATIENCE, raising=False)
    hearsay.Observer(fleet, timeout=PATIENCE).close()
    assert not doubts
