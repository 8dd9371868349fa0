"""What a task's wait leaves behind, once it is over or has been given up."""

import asyncio
import contextlib
import json
import math

import pytest
from conftest import PATIENCE, in_event_loop, take

import hearsay
from hearsay import _native


@in_event_loop
async def test_a_wait_for_an_outcome_takes_its_watch_back(fleet, w1):
    async with hearsay.AsyncWorker(fleet, "w0", timeout=PATIENCE) as worker:
        sent = await worker.send(1, b"")
        with pytest.raises(hearsay.TimedOut):
            await worker.wait_for_outcome(sent, 0)
        take(w1)
        await worker.flush()
        assert _native.next_watched_outcome(worker._handle) is None
        assert await worker.wait_for_outcome(json.loads(json.dumps(sent))) == "delivered"


@in_event_loop
async def test_a_task_that_has_had_room_lets_others_try_before_it_takes_more(fleet, w1):
    async def send_twice():
        await worker.send(1, payload, urgent=True)
        tried = []
        asyncio.get_running_loop().call_soon(tried.append, True)
        await worker.send(3, b"")
        return bool(tried)

    worker, payload = await hearsay.AsyncWorker(fleet, "w0", timeout=PATIENCE), bytes(60_000)
    with contextlib.suppress(hearsay.TimedOut):
        while True:
            await worker.send(1, payload, 0.3, urgent=True)
    sending = asyncio.create_task(send_twice())
    for _ in range(3):
        await asyncio.sleep(0)
    while not sending.done():
        if (message := w1.try_receive()) is not None:
            w1.confirm(message)
        await asyncio.sleep(0.001)
    worker.abandon()
    assert sending.result()


def test_a_request_may_wait_for_ever(w0, w1):
    request = w0.try_request(1, b"", math.inf)
    w1.reply(take(w1), b"answer")
    assert w0.wait_for_reply(request).payload == b"answer"
