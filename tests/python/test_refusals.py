"""`refused` counts the sends that failed for now, and not the attempts that a wait is made of."""

import asyncio
import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import PATIENCE, in_event_loop

from hearsay import AsyncWorker, MessageId, NoRoom, TimedOut

PAYLOAD = bytes(100_000)
ABSENT = 3
# Several of the slices that a wait is cut into.
WAIT = 0.25


def fill(worker):
    with contextlib.suppress(NoRoom):
        while True:
            worker.try_send(ABSENT, PAYLOAD)
    assert worker.stats().refused == 1


def test_a_send_that_waits_and_succeeds_is_not_refused(w0, open_worker):
    fill(w0)
    with ThreadPoolExecutor() as pool:
        one = pool.submit(w0.send, ABSENT, PAYLOAD, PATIENCE)
        many = pool.submit(w0.send_to_all, [ABSENT], PAYLOAD, PATIENCE)
        with pytest.raises(TimeoutError):
            one.result(WAIT)
        open_worker("w3")
    assert {type(one.result()), *map(type, many.result())} == {MessageId}
    assert w0.stats().refused == 1


def test_each_message_that_finds_no_room_is_refused_once(w0):
    fill(w0)
    with pytest.raises(NoRoom):
        w0.try_send(ABSENT, PAYLOAD, expires=PATIENCE)
    with pytest.raises(TimedOut):
        w0.send(ABSENT, PAYLOAD, WAIT)
    assert w0.stats().refused == 3
    w0.send_to_all([ABSENT, 0, ABSENT], PAYLOAD)
    assert w0.stats().refused == 5
    w0.send_to_all([ABSENT, 0], PAYLOAD, WAIT)
    assert w0.stats().refused == 6


@in_event_loop
async def test_tasks_that_time_out_are_refused_once_wherever_they_stand_in_line(fleet):
    worker = await AsyncWorker(fleet, "w0")
    try:
        fill(worker)
        first = asyncio.create_task(worker.send(ABSENT, PAYLOAD))
        behind = [worker.send(ABSENT, PAYLOAD, WAIT), worker.send_to_all([ABSENT], PAYLOAD, WAIT)]
        one, many = await asyncio.gather(*behind, return_exceptions=True)
        assert {type(one), *map(type, many)} == {TimedOut}
        first.cancel()
        await asyncio.wait([first])
        assert worker.stats().refused == 3
    finally:
        worker.abandon()


@pytest.mark.parametrize("to_all", [False, True])
@in_event_loop
async def test_a_small_send_gives_way_to_a_large_one_that_waits_in_slices(fleet, to_all):
    worker = await AsyncWorker(fleet, "w0")
    try:
        large = bytes(worker.max_message_bytes)
        with contextlib.suppress(NoRoom):
            while True:
                worker.try_send(ABSENT, large)
        send, peer = (worker.send_to_all, [ABSENT]) if to_all else (worker.send, ABSENT)
        waiting = asyncio.create_task(send(peer, large, PATIENCE))
        # The room that is left takes thousands of these.
        with pytest.raises(NoRoom):
            for _ in range(200):
                await asyncio.sleep(0.005)
                worker.try_send(ABSENT, b"")
        waiting.cancel()
        await asyncio.wait([waiting])
        await worker.send(ABSENT, b"", PATIENCE)
    finally:
        worker.abandon()
