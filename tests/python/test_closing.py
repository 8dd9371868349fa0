"""A close has one verdict, and all who wait for it get that."""

import asyncio
import contextlib
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import PATIENCE, eventually, in_event_loop, run

import hearsay
from hearsay import AsyncWorker


def test_with_raises_the_verdict_of_the_close_that_ended_its_loop(w0, w1):
    w0.send(1, b"")
    w1.receive(PATIENCE)
    with ThreadPoolExecutor() as pool:
        closing = pool.submit(w0.close, PATIENCE)
        with pytest.raises(hearsay.Undelivered), w0:
            assert list(w0) == []
            threading.Timer(0.05, w1.abandon).start()
        assert isinstance(closing.exception(), hearsay.Undelivered)
    w0.close()


@pytest.mark.parametrize("ending", ["confirmed", "failed", "cancelled"])
@in_event_loop
async def test_async_with_raises_the_verdict_of_another_tasks_close(fleet, w1, ending):
    error = {"failed": hearsay.Undelivered, "cancelled": hearsay.TimedOut}.get(ending)
    with pytest.raises(error) if error else contextlib.nullcontext():
        async with AsyncWorker(fleet, "w0") as worker:
            await worker.send(1, b"")
            id = w1.receive(PATIENCE).id
            closing = asyncio.create_task(worker.close(PATIENCE))
            assert [message async for message in worker] == []
            acts = {"failed": w1.abandon, "cancelled": closing.cancel}
            asyncio.get_running_loop().call_later(0.05, acts.get(ending, lambda: w1.confirm(id)))
    assert [one.fate == "delivered" for one in worker.outcomes()] == [error is None]
    await asyncio.gather(closing, return_exceptions=True)


def test_a_verdict_is_raised_once_to_each_handler(w0):
    with w0:
        w0.send(3, b"")
        with pytest.raises(hearsay.TimedOut):
            w0.close(0)
        w0.close()


@pytest.mark.parametrize("mode", hearsay.Confirm)
def test_close_gives_a_handler_time_to_confirm(w0, open_worker, monkeypatch, mode):
    monkeypatch.setattr(hearsay._base_worker, "HANDLER_GRACE", PATIENCE)
    worker = open_worker("w1", confirm=mode)
    w0.send(1, b"")
    with ThreadPoolExecutor() as pool, worker.receive(PATIENCE):
        closing = pool.submit(worker.close, PATIENCE)
        eventually(lambda: worker._live is None)
    closing.result()
    w0.flush(PATIENCE)


@pytest.mark.parametrize("call", ["stop_receiving", "close"])
def test_a_signal_handler_does_not_cut_a_close_short(w0, w1, call):
    def handle(*_):
        if w0._live is None:
            getattr(w0, call)()
            w1.confirm(id)

    id = w0.send(1, b"")
    w1.receive(PATIENCE)
    previous = signal.signal(signal.SIGALRM, handle)
    signal.setitimer(signal.ITIMER_REAL, 0.02, 0.02)
    try:
        w0.close(PATIENCE)
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
        signal.signal(signal.SIGALRM, previous)


def test_a_signal_handler_can_close_from_gevents_hub(fleet):
    program = """
        from gevent import monkey; monkey.patch_all()
        import gevent, signal, hearsay
        worker, reader = hearsay.Worker(FLEET, "w0"), hearsay.Worker(FLEET, "w1")
        id = worker.send(1, b"")
        reader.receive()
        def stop(*_):
            if gevent.getcurrent() is gevent.get_hub():
                signal.setitimer(signal.ITIMER_REAL, 0)
                reader.confirm(id)
                worker.close(None)
        signal.signal(signal.SIGALRM, stop)
        signal.setitimer(signal.ITIMER_REAL, 0.02, 0.02)
        with worker:
            list(worker)
        print(*[outcome.fate for outcome in worker.outcomes()])"""
    assert run(fleet, program) == "delivered\n"


def test_every_thread_that_waits_for_a_message_which_fails_is_told(w0, w1, monkeypatch):
    def flush_first(*arguments):
        """One is between two tries when the other finds the failure and loses the processor."""
        try:
            is_done = native_flush(*arguments)
        except hearsay.Undelivered:
            if not found.is_set():
                found.set()
                eventually(lambda: any(one.done() for one in flushes))
            raise
        waiting.add(threading.get_ident())
        if first.acquire(blocking=False):
            assert found.wait(PATIENCE)
        return is_done

    native_flush, waiting = hearsay._native.flush_first, set()
    first, found = threading.Lock(), threading.Event()
    monkeypatch.setattr(hearsay._native, "flush_first", flush_first)
    w0.send(1, b"")
    w1.receive(PATIENCE)
    with ThreadPoolExecutor() as pool:
        flushes = [pool.submit(w0.flush, PATIENCE) for _ in range(2)]
        eventually(lambda: len(waiting) == 2)
        w1.abandon()
    assert [type(one.exception()) for one in flushes] == [hearsay.Undelivered] * 2
    w0.flush(0)


def test_a_close_shows_life_while_it_waits_for_a_handler(w0, w1, monkeypatch):
    monkeypatch.setattr(hearsay._base_worker, "HANDLER_GRACE", PATIENCE)
    w0.send(1, b"")
    id = w1.receive(PATIENCE).id
    with ThreadPoolExecutor() as pool:
        pool.submit(w1.close, PATIENCE)
        try:
            time.sleep(2)
            end = time.monotonic() + PATIENCE / 4
            while w0.presence(1).is_silent:
                assert time.monotonic() < end
        finally:
            w1.confirm(id)


def test_an_open_that_waits_for_its_agent_lets_other_greenlets_run(fleet):
    program = """
        from gevent import monkey; monkey.patch_all()
        import gevent, hearsay
        from hearsay import _native
        sleep, native_open = monkey.get_original("time", "sleep"), _native.open_worker
        other = gevent.spawn(print, "ran")

        def slow_open(*arguments):
            for _ in range(1000):
                if other.dead:
                    return native_open(*arguments)
                sleep(0.01)

        _native.open_worker = slow_open
        hearsay.Worker(FLEET, "w1", timeout=60).close()
    """
    assert run(fleet, program) == "ran\n"


def test_a_greenlet_that_has_dismissed_its_failures_may_drop_the_closed_worker(fleet):
    program = """
        from gevent import monkey; monkey.patch_all()
        import gevent, hearsay

        def live(sends):
            worker = hearsay.Worker(FLEET, "w1", timeout=60)
            if sends:
                worker.send(3, b"")
            close(worker)
            gevent.sleep(0.01)
            print(len([worker.dismiss(outcome) for outcome in worker.outcomes()]))
            del worker

        def close(worker):
            try:
                worker.close(0)
            except hearsay.Error:
                pass

        for sends in (True, False):
            gevent.spawn(live, sends).get()
    """
    assert run(fleet, program) == "1\n0\n"


def test_a_closed_worker_that_is_left_until_exit_under_gevent_goes_quietly(fleet):
    program = """
        from gevent import monkey; monkey.patch_all()
        import contextlib, hearsay
        worker = hearsay.Worker(FLEET, "w1", timeout=60)
        worker.send(3, b"")
        with contextlib.suppress(hearsay.Error):
            worker.close(0)
        print(len(worker.outcomes()))
    """
    assert run(fleet, program) == "1\n"
