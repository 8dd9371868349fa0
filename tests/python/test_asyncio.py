import asyncio
import contextlib
import os
import threading

import pytest
from conftest import PATIENCE, in_event_loop, take_in_task

import hearsay
from hearsay import AsyncWorker


@in_event_loop
async def test_tasks_send_and_receive_on_one_worker_under_back_pressure(fleet):
    payloads = [bytes([count]) * 200_000 for count in range(200)]

    async def echo(worker):
        async for message in worker:
            with message:
                await worker.send(message.sender, message.payload)

    async def send_all(worker, peer):
        for payload in payloads:
            await worker.send(peer, payload)

    async with AsyncWorker(fleet, "w0") as client, AsyncWorker(fleet, "w1") as server:
        tasks = asyncio.gather(echo(server), send_all(client, server.id))
        for payload in payloads:
            assert (await take_in_task(client)).payload == payload
        await client.close()
    await tasks
    assert {outcome.fate for outcome in client.outcomes()} == {hearsay.Fate.DELIVERED}


@in_event_loop
async def test_a_cancelled_receive_takes_nothing(fleet):
    async with AsyncWorker(fleet, "w0") as worker:
        cancelled, patient = (asyncio.create_task(worker.receive()) for _ in range(2))
        await asyncio.sleep(0)
        worker.try_send(worker.id, b"x")
        cancelled.cancel()
        with await patient as message:
            assert message.payload == b"x"
        with pytest.raises(hearsay.TimedOut):
            await worker.receive(0.01)


@in_event_loop
async def test_a_backlog_does_not_starve_other_tasks(fleet):
    async with AsyncWorker(fleet, "w0") as worker:
        for _ in range(200):
            worker.try_send(worker.id, b"")
        while worker.stats().unread < 200:
            await asyncio.sleep(0.005)
        other = asyncio.create_task(asyncio.sleep(0))
        for _ in range(200):
            await take_in_task(worker)
        assert other.done()


@in_event_loop
async def test_a_failure_found_by_a_cancelled_flush_is_still_raised(fleet, w1):
    worker = await AsyncWorker(fleet, "w0")
    await worker.send(w1.id, b"x")
    w1.receive(PATIENCE)
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(worker.flush(), 0.01)
    w1.abandon()
    while not worker.outcomes():
        await asyncio.sleep(0.005)
    with pytest.raises(hearsay.Undelivered):
        await worker.close()


@in_event_loop
async def test_every_flush_that_a_failure_overlaps_raises_it(fleet, w1):
    worker = await AsyncWorker(fleet, "w0")
    await worker.send(w1.id, b"x")
    w1.receive(PATIENCE)
    cancelled, *flushes = (asyncio.create_task(worker.flush()) for _ in range(3))
    await asyncio.sleep(0)
    cancelled.cancel()
    w1.abandon()
    for flush in flushes:
        with pytest.raises(hearsay.Undelivered):
            await flush
    await worker.close()


@in_event_loop
async def test_a_flush_does_not_wait_for_later_messages(fleet, w1):
    worker = await AsyncWorker(fleet, "w0")
    await worker.send(w1.id, b"x")
    flush = asyncio.create_task(worker.flush())
    await asyncio.sleep(0)
    await worker.send(worker.id, b"never read")
    w1.confirm(w1.receive(PATIENCE).id)
    await flush
    worker.abandon()


@in_event_loop
async def test_sending_to_all_waits_for_room(fleet):
    async def take(worker):
        return [len((await take_in_task(worker)).payload) for _ in range(40)]

    a, b, c = [await AsyncWorker(fleet, name) for name in ("w0", "w1", "w2")]
    readers = asyncio.gather(take(b), take(c))
    for number in range(1, 41):
        ids = await a.send_to_all([b.id, c.id], bytes(1 << 20), None)
        assert [id.number for id in ids] == [number] * 2
    assert await readers == [[1 << 20] * 40] * 2


@in_event_loop
async def test_watching(fleet):
    async with AsyncWorker(fleet, "w0") as worker:
        with worker.watch() as watch:
            async with AsyncWorker(fleet, "w1") as other:
                async for change in watch:
                    if change.worker == other.id and change.kind == "started":
                        break
    assert change.incarnation == other.incarnation


@in_event_loop
async def test_a_worker_that_was_never_awaited_says_so(fleet):
    with pytest.raises(hearsay.Closed, match="not open yet"):
        await AsyncWorker(fleet, "w0").send(1, b"")


@pytest.mark.parametrize("size", [0, 200_000])
@in_event_loop
async def test_sends_that_overlap_keep_the_order_in_which_they_began(fleet, size):
    async def send(number):
        # Small ones would find room that the large ones before them do not.
        payload = bytes([number]) + bytes(size * (number % 2))
        if number % 3:
            return await sender.send(1, payload)
        return (await sender.send_to_all([1], payload, None))[0]

    async with AsyncWorker(fleet, "w0") as sender:
        sends = asyncio.gather(*map(send, range(200)))
        async with AsyncWorker(fleet, "w1") as reader:
            assert [(await take_in_task(reader)).payload[0] for _ in range(200)] == list(range(200))
        assert [id.number for id in await sends] == list(range(1, 201))


@in_event_loop
async def test_a_send_in_line_for_room_times_out_or_is_cancelled_alone(fleet):
    worker, payload = await AsyncWorker(fleet, "w0"), bytes(200_000)
    with contextlib.suppress(hearsay.NoRoom):
        while True:
            last = worker.try_send(3, payload)
    first, second, third = (asyncio.create_task(worker.send(3, payload)) for _ in range(3))
    await asyncio.sleep(0)
    with pytest.raises(hearsay.TimedOut):
        await worker.send(3, payload, 0.01)
    full, sent = await worker.send_to_all([3, 2], b"")
    assert isinstance(full, hearsay.NoRoom) and sent.number == 1
    first.cancel()
    async with AsyncWorker(fleet, "w3"):
        assert [(await one).number - last.number for one in (second, third)] == [1, 2]
    worker.abandon()


@pytest.mark.parametrize("call", ["flush", "receive", "send"])
@in_event_loop
async def test_tasks_that_wait_in_vain_are_not_woken(fleet, w1, call):
    class Counted:
        def __init__(self, coroutine):
            self.steps = coroutine.__await__()

        def __await__(self):
            nonlocal wakings
            for step in self.steps:
                yield step
                wakings += 1

    async def wait():
        await Counted(worker.send(3, payload) if call == "send" else getattr(worker, call)())

    worker, payload, wakings = await AsyncWorker(fleet, "w0"), bytes(200_000), 0
    await worker.send(1, b"")
    with contextlib.suppress(hearsay.NoRoom):
        while call == "send":
            worker.try_send(3, payload)
    tasks = [asyncio.create_task(wait()) for _ in range(1000)]
    for _ in range(5):
        await asyncio.sleep(0)
    wakings = 0
    await asyncio.sleep(0.35)
    assert wakings < len(tasks)
    worker.abandon()
    for error in await asyncio.gather(*tasks, return_exceptions=True):
        assert isinstance(error, hearsay.Closed)


@in_event_loop
async def test_an_open_that_was_cancelled_can_be_awaited_again(fleet_file):
    worker = AsyncWorker(fleet_file, "w0", timeout=None)
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(worker, 0.05)
    with hearsay.Agent(fleet_file, "m0"), hearsay.Agent(fleet_file, "m1"):
        while any(thread.name == "hearsay" for thread in threading.enumerate()):
            await asyncio.sleep(0.005)
        with pytest.raises(hearsay.Closed, match="not open yet"):
            worker.tick()
        assert await asyncio.gather(worker.__aenter__(), worker.__aenter__()) == [worker] * 2
        await worker.close()


@in_event_loop
async def test_any_number_of_fetches_take_few_descriptors(fleet, w1):
    async def fetch():
        state = await worker.fetch(1)
        return state.bytes, len(os.listdir("/proc/self/fd"))

    w1.wait_for_copies(w1.publish(b"state"), PATIENCE)
    async with AsyncWorker(fleet, "w0") as worker:
        before = len(os.listdir("/proc/self/fd"))
        found = await asyncio.gather(*(fetch() for _ in range(300)))
    assert {state for state, _ in found} == {b"state"}
    assert max(count for _, count in found) < before + 200


@pytest.mark.parametrize("error", [None, LookupError])
@in_event_loop
async def test_a_worker_that_has_ended_does_not_open_again(fleet, error):
    worker = await AsyncWorker(fleet, "w0")
    with contextlib.suppress(LookupError):
        async with worker:
            if error:
                await worker.send(3, b"")
                flushes = [asyncio.create_task(worker.flush()) for _ in range(20)]
                await asyncio.sleep(0)
                raise error
            flushes = []
    with pytest.raises(hearsay.Closed, match="make a new one"):
        await worker
    ends = await asyncio.gather(*flushes, return_exceptions=True)
    assert all(isinstance(end, hearsay.Closed) for end in ends)
