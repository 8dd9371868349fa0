"""Work that an exception cut short is not confirmed, wherever that is caught. Other work is."""

import asyncio
import contextlib
import itertools
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import PATIENCE, fates, in_event_loop

from hearsay import AsyncWorker, Confirm, Fate


def work(error):
    if error:
        raise error


def payloads(worker):
    for message in worker:
        yield message.payload


def results(worker, error):
    while True:
        yield work(worker.receive(PATIENCE) and error)


def in_an_endless_loop(worker, error):
    try:
        while True:
            worker.receive(PATIENCE)
            work(error)
            return
    except KeyboardInterrupt:
        pass


def inside_the_loop(worker, error):
    for _ in worker:
        try:
            work(error)
        except KeyboardInterrupt:
            break
        return


def by_suppress(worker, error):
    with contextlib.suppress(KeyboardInterrupt):
        worker.receive(PATIENCE)
        work(error)
        return


def around_a_held_iterator(worker, error):
    jobs = itertools.islice(worker, 1)
    try:
        for _ in jobs:
            work(error)
    except KeyboardInterrupt:
        pass


def around_a_generator(worker, error):
    try:
        for _ in payloads(worker):
            work(error)
            return
    except KeyboardInterrupt:
        pass


def from_a_generator(worker, error):
    with contextlib.suppress(KeyboardInterrupt):
        next(results(worker, error))


def by_a_pool_from_a_generator(worker, error):
    with ThreadPoolExecutor(1) as pool:
        pool.submit(next, results(worker, error)).exception()


def with_a_drain_in_finally(worker, error):
    with contextlib.suppress(LookupError):
        try:
            worker.receive(PATIENCE)
            work(error and LookupError)
        finally:
            worker.stop_receiving()
            assert list(worker) == []


def with_a_drain_in_except(worker, error):
    try:
        worker.receive(PATIENCE)
        work(error)
    except KeyboardInterrupt:
        worker.try_receive()


def with_a_drain_in_the_clean_ups_own_except(worker, error):
    def clean_up():
        try:
            work(LookupError)
        except LookupError:
            worker.try_receive()

    with contextlib.suppress(KeyboardInterrupt):
        try:
            worker.receive(PATIENCE)
            work(error)
        finally:
            clean_up()


@pytest.mark.parametrize("error", [None, KeyboardInterrupt])
@pytest.mark.parametrize(
    "consume",
    [
        in_an_endless_loop,
        inside_the_loop,
        by_suppress,
        around_a_held_iterator,
        around_a_generator,
        from_a_generator,
        by_a_pool_from_a_generator,
        with_a_drain_in_finally,
        with_a_drain_in_except,
        with_a_drain_in_the_clean_ups_own_except,
    ],
)
def test_a_caught_interruption_is_no_return(w0, w1, consume, error):
    w0.send(1, b"")
    with w1:
        consume(w1, error)
    assert fates(w0) == [Fate.UNKNOWN if error else Fate.DELIVERED]


def polling(worker):
    count = 0
    while count < 2:
        try:
            worker.receive(0.01)
        except TimeoutError:
            continue
        count += 1


def counting_in_a_with_block(worker):
    with contextlib.nullcontext():
        for _ in zip(range(2), worker):
            pass


def asking_for_a_reply_in_an_except_block(worker):
    worker.receive(PATIENCE)
    try:
        {}["missing"]
    except KeyError:
        worker.receive(PATIENCE)


def through_a_context_manager(worker):
    @contextlib.contextmanager
    def next_message():
        try:
            yield worker.receive(PATIENCE)
        finally:
            pass

    for error in (LookupError, None):
        with contextlib.suppress(LookupError), next_message():
            work(error)


def from_two_places(worker):
    try:
        worker.receive(PATIENCE)
        raise LookupError
    except LookupError:
        pass
    worker.receive(PATIENCE)


@pytest.mark.parametrize(
    "consume",
    [
        polling,
        counting_in_a_with_block,
        asking_for_a_reply_in_an_except_block,
        through_a_context_manager,
        from_two_places,
    ],
)
def test_ordinary_exceptions_spoil_nothing(w0, w1, consume):
    w0.send_to_all([1, 1], b"")
    with w1:
        consume(w1)
    assert fates(w0) == [Fate.DELIVERED] * 2


@in_event_loop
async def test_a_cancelled_task_that_drains_confirms_nothing_that_it_left(fleet, w0):
    async def consume():
        try:
            await worker.receive()
            asyncio.current_task().cancel()
            await asyncio.Future()
        finally:
            worker.stop_receiving()
            assert [message async for message in worker] == []

    w0.send(1, b"")
    async with AsyncWorker(fleet, "w1") as worker:
        await asyncio.wait([asyncio.create_task(consume())])
    assert fates(w0) == [Fate.UNKNOWN]


@in_event_loop
async def test_an_earlier_cancellation_spoils_nothing(fleet, w0):
    async def consume():
        async for message in worker:
            if message.payload == b"last":
                break
            with contextlib.suppress(asyncio.CancelledError):
                asyncio.current_task().cancel()
                await asyncio.Future()
        async for _ in no_items():
            pass

    async def no_items():
        return
        yield

    async with AsyncWorker(fleet, "w1") as worker:
        w0.send(1, b"")
        w0.send(1, b"last")
        await asyncio.create_task(consume())
    assert fates(w0) == [Fate.DELIVERED] * 2


def test_a_batch_that_ended_with_a_timeout_is_covered_by_a_later_confirm(w0, open_worker):
    def next_message():
        return worker.receive(0 if batch else PATIENCE)

    def collect():
        with contextlib.suppress(TimeoutError):
            while True:
                batch.append(next_message())

    worker, batch = open_worker("w1", confirm=Confirm.MANUAL), []
    w0.send(1, b"")
    with ThreadPoolExecutor(1) as pool:
        pool.submit(collect)
    w0.send(1, b"")
    worker.confirm(worker.receive(PATIENCE).id)
    worker.close()
    assert fates(w0) == [Fate.DELIVERED] * 2


@in_event_loop
async def test_generators_that_helper_tasks_drive_have_a_hand_each(fleet, w0):
    async def decoded():
        async for message in worker:
            yield message.payload

    async with AsyncWorker(fleet, "w1") as worker:
        first, second = decoded(), decoded()
        for jobs in (first, first, second):
            w0.send(1, b"")
            await asyncio.ensure_future(anext(jobs))
        await worker.close(0)
    assert fates(w0) == [Fate.DELIVERED, Fate.UNKNOWN, Fate.UNKNOWN]


@pytest.mark.parametrize("error", [None, LookupError])
@in_event_loop
async def test_a_callback_of_the_loop_is_over_when_a_task_closes(w0, w1, error):
    def handle():
        w1.receive(PATIENCE)
        work(error)

    w0.send(1, b"")
    with w1:
        asyncio.get_running_loop().call_soon(handle)
        await asyncio.sleep(0)
    assert fates(w0) == [Fate.UNKNOWN if error else Fate.DELIVERED]
