"""Many threads or tasks on one worker, and the outcome of one message."""

import asyncio
import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import PATIENCE, eventually, in_event_loop

import hearsay
from hearsay import Fate


@pytest.fixture
def fleet_options() -> list[str]:
    return ["--delivery-timeout=5min"]


def sleeps_of(thread: threading.Thread) -> int:
    with open(f"/proc/self/task/{thread.native_id}/status") as status:
        return next(int(line.split()[1]) for line in status if line.startswith("voluntary"))


@pytest.mark.parametrize("end", ["abandon", "close"])
def test_threads_that_wait_sleep_until_the_worker_ends(w0, w1, end) -> None:
    unread, errors = w0.send(w1.id, b""), []
    waits = [w0.receive, lambda: w0.request(w1.id, b"")] * 4
    waits += [w0.flush, lambda: w0.wait_for_outcome(unread)] * 4 if end == "abandon" else []

    def wait(call) -> None:
        with pytest.raises(hearsay.Closed) as raised:
            call()
        errors.append(raised.type)

    threads = [threading.Thread(target=wait, args=[call], daemon=True) for call in waits]
    for thread in threads:
        thread.start()

    def only_lookouts_wake() -> bool:
        before = [sleeps_of(thread) for thread in threads]
        time.sleep(0.5)
        return sum(sleeps_of(one) != count for one, count in zip(threads, before)) <= 3

    eventually(only_lookouts_wake)
    with contextlib.suppress(hearsay.TimedOut):
        w0.abandon() if end == "abandon" else w0.close(0)
    for thread in threads:
        thread.join(PATIENCE / 3)
    assert len(errors) == len(threads)


def fate_for(id: hearsay.MessageId) -> Fate:
    return Fate.UNKNOWN if id.number % 4 == 0 else Fate.DELIVERED


def settle(worker: hearsay.Worker, count: int) -> None:
    for _ in range(count):
        id = worker.receive(PATIENCE).id
        (worker.reject if fate_for(id) == Fate.UNKNOWN else worker.confirm)(id)


def test_each_thread_gets_the_outcome_of_its_own_message(w0, w1) -> None:
    ids = [w0.send(w1.id, b"") for _ in range(20)]
    with pytest.raises(hearsay.TimedOut):
        w0.wait_for_outcome(ids[0], 0.01)
    with ThreadPoolExecutor(len(ids)) as pool:
        fates = pool.map(lambda id: w0.wait_for_outcome(id, PATIENCE), ids)
        settle(w1, len(ids))
        assert list(fates) == list(map(fate_for, ids))
    with pytest.raises(hearsay.Undelivered):
        w0.close()
    w0.outcomes()
    assert [w0.wait_for_outcome(id) for id in ids] == list(map(fate_for, ids))
    with pytest.raises(hearsay.InvalidArgument):
        w0.wait_for_outcome(ids[0]._replace(number=21))


@in_event_loop
async def test_each_task_gets_the_outcome_of_its_own_message(fleet, w1) -> None:
    w0 = await hearsay.AsyncWorker(fleet, "w0")
    unread = await w0.send(w0.id, b"")
    with pytest.raises(hearsay.TimedOut):
        await w0.wait_for_outcome(unread, 0.01)
    last = asyncio.create_task(w0.wait_for_outcome(unread))
    ids = [await w0.send(w1.id, b"") for _ in range(100)] * 2
    fates = asyncio.gather(*(w0.wait_for_outcome(id, PATIENCE) for id in ids))
    await asyncio.to_thread(settle, w1, 100)
    assert await fates == list(map(fate_for, ids))
    with pytest.raises(hearsay.TimedOut):
        await w0.close(0)
    assert await asyncio.wait_for(last, PATIENCE) == Fate.UNKNOWN


@in_event_loop
async def test_a_reply_wakes_no_task_that_waits_for_a_message(fleet, w1, monkeypatch) -> None:
    requests, looks, look = 300, [], hearsay._native.wait_for_message

    def serve() -> None:
        for _ in range(requests):
            with w1.receive(PATIENCE) as request:
                time.sleep(0.0003)
                w1.reply(request, b"")

    def counting(*arguments) -> bool:
        looks.append(threading.current_thread() is threading.main_thread())
        return look(*arguments)

    monkeypatch.setattr(hearsay._native, "wait_for_message", counting)
    async with hearsay.AsyncWorker(fleet, "w0") as w0:
        began, receiving = time.monotonic(), asyncio.create_task(w0.receive())
        serving = asyncio.create_task(asyncio.to_thread(serve))
        for _ in range(requests):
            await w0.request(w1.id, b"", PATIENCE)
        await serving
        receiving.cancel()
        assert sum(looks) - 30 * (time.monotonic() - began) < requests / 2
