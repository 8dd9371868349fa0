"""`refused` counts the sends that failed for now, and not the attempts that a wait is made of."""

import asyncio
import contextlib
import functools
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import PATIENCE, in_event_loop, new_fleet_file, take

from hearsay import Agent, AsyncWorker, MessageId, NoRoom, TimedOut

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


@pytest.mark.parametrize("by_send", [False, True])
def test_a_large_send_that_does_not_wait_keeps_no_room_from_small_ones(w0, open_worker, by_send):
    send = functools.partial(w0.send, timeout=0) if by_send else w0.try_send
    receiver, sent = open_worker("w2"), 0
    with contextlib.suppress(NoRoom, TimedOut):
        while send(2, PAYLOAD, expires=PATIENCE):
            sent += 1
    for _ in range(sent):
        take(receiver)
    w0.flush(PATIENCE)
    for _ in range(20):
        w0.try_send(2, PAYLOAD[:10_000])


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


@pytest.mark.parametrize("to_all, timeout", [(False, None), (True, None), (True, 3600)])
def test_a_large_send_that_waits_in_slices_gets_through_a_stream(tmp_path, to_all, timeout):
    async def race(fleet):
        sender, receiver = await AsyncWorker(fleet, "w0"), await AsyncWorker(fleet, "w2")

        async def stream():
            while True:
                with contextlib.suppress(NoRoom):
                    while True:
                        sender.try_send(2, bytes(200))
                for _ in range(20):
                    if message := receiver.try_receive():
                        receiver.confirm(message)
                await asyncio.sleep(0.001)

        streaming = asyncio.create_task(stream())
        try:
            while receiver.stats().received < 10_000:  # By then the queue is full.
                await asyncio.sleep(0.01)
            for _ in range(3):
                if to_all:
                    (sent,) = await sender.send_to_all([2], bytes(256 << 10), timeout)
                else:
                    sent = await sender.send(2, bytes(256 << 10), timeout)
                assert isinstance(sent, MessageId)
        finally:
            streaming.cancel()
            sender.abandon()
            receiver.abandon()

    with new_fleet_file(tmp_path, "--spill-quota", "4MiB") as fleet:
        with Agent(fleet, "m0"), Agent(fleet, "m1"):
            asyncio.run(asyncio.wait_for(race(fleet), PATIENCE))
