"""To drain the queue, or to close from where the message came, makes no cut-short work done."""

import asyncio
import contextlib
import signal

import pytest
from conftest import PATIENCE, eventually, fates, in_event_loop, work

from hearsay import AsyncWorker, Empty, Fate, Worker


def drain(worker):
    worker.stop_receiving()
    assert list(worker) == []


def after_the_except_block(worker, error):
    try:
        while worker.receive(PATIENCE):
            work(error)
    except KeyboardInterrupt:
        pass
    except (LookupError, OSError):
        pass
    drain(worker)


def around_a_helper(worker, error):
    def consume():
        while worker.receive(PATIENCE):
            work(error)

    try:
        consume()
    except BaseException:
        pass
    drain(worker)


def by_suppress(worker, error):
    with contextlib.suppress(KeyboardInterrupt):
        while worker.receive(PATIENCE):
            work(error)
    drain(worker)


def in_the_same_loop(worker, error):
    while True:
        try:
            worker.receive(PATIENCE)
            work(error)
        except Empty:
            return
        except KeyboardInterrupt:
            worker.stop_receiving()


def by_a_bare_except(worker, error):
    try:
        work(worker.receive(PATIENCE) and error)
    except:  # noqa: E722
        pass
    drain(worker)


def as_an_error_of_its_own(worker, error):
    try:
        try:
            work(worker.receive(PATIENCE) and error)
        except KeyboardInterrupt:
            raise LookupError
    except LookupError:
        pass
    drain(worker)


def signal_a_stop(worker, error):
    def on_signal(number, frame):
        worker.stop_receiving()
        work(error)

    before = signal.signal(signal.SIGUSR1, on_signal)
    try:
        signal.raise_signal(signal.SIGUSR1)
    finally:
        signal.signal(signal.SIGUSR1, before)


def from_a_signal_handler_that_stops(worker, error):
    try:
        signal_a_stop(worker, worker.receive(PATIENCE) and error)
    except KeyboardInterrupt:
        pass
    assert list(worker) == []


def from_one_in_the_same_loop(worker, error):
    while True:
        try:
            worker.receive(PATIENCE)
            signal_a_stop(worker, error)
        except Empty:
            return
        except KeyboardInterrupt:
            pass


@pytest.mark.parametrize(
    "consume",
    [
        after_the_except_block,
        around_a_helper,
        by_suppress,
        in_the_same_loop,
        by_a_bare_except,
        as_an_error_of_its_own,
        from_a_signal_handler_that_stops,
        from_one_in_the_same_loop,
    ],
)
def test_a_drain_confirms_nothing_that_ctrl_c_cut_short(w0, w1, consume):
    w0.send(1, b"")
    with w1:
        consume(w1, KeyboardInterrupt)
    assert fates(w0) == [Fate.UNKNOWN]


def catching_only_errors(worker, error):
    try:
        while worker.receive(PATIENCE):
            work(error)
    except (LookupError, OSError):
        pass
    drain(worker)


ERRORS = (LookupError, OSError)


def catching_errors_in_other_ways(worker, error):
    for _ in worker:
        with contextlib.suppress(OSError, LookupError):
            work(error)
        try:
            work(error)
        except ERRORS:
            pass
        try:
            work(error)
        except* LookupError:
            pass
        worker.stop_receiving()


def stopped_by_a_signal_handler(worker, error):
    try:
        for _ in worker:
            try:
                signal_a_stop(worker, error)
            except Exception:
                pass
    except KeyboardInterrupt:
        pass


def with_ctrl_c_caught_further_out(worker, error):
    with contextlib.suppress(KeyboardInterrupt):
        worker.receive(PATIENCE)
        try:
            work(error)
        except Exception:
            pass
        drain(worker)


def after_a_loop_that_was_left(worker, error):
    try:
        for _ in worker:
            break
    except KeyboardInterrupt:
        pass
    drain(worker)


def at_a_messages_request(worker, error):
    for _ in worker:
        try:
            worker.stop_receiving()
        except KeyboardInterrupt:
            pass


@pytest.mark.parametrize(
    "consume",
    [
        catching_only_errors,
        catching_errors_in_other_ways,
        stopped_by_a_signal_handler,
        with_ctrl_c_caught_further_out,
        after_a_loop_that_was_left,
        at_a_messages_request,
    ],
)
def test_a_drain_confirms_what_ctrl_c_cannot_have_cut_short(w0, w1, consume):
    w0.send(1, b"")
    with w1:
        consume(w1, LookupError)
    assert fates(w0) == [Fate.DELIVERED]


@pytest.mark.parametrize("again", ["by the same receive", "by another"])
@pytest.mark.parametrize("cancellation", ["caught", "withdrawn", "yet to come"])
@in_event_loop
async def test_a_task_that_was_cancelled_confirms_nothing_by_asking_again(
    fleet, w0, cancellation, again
):
    async def handle():
        task = asyncio.current_task()
        task.cancel()
        if cancellation != "yet to come":
            with contextlib.suppress(asyncio.CancelledError):
                await asyncio.Future()
        if cancellation == "withdrawn":
            task.uncancel()

    async def consume():
        for turn in range(2 if again == "by the same receive" else 1):
            await worker.receive(0 if turn else PATIENCE)
            await handle()
        await worker.receive(0)

    w0.send(1, b"")
    async with AsyncWorker(fleet, "w1") as worker:
        await asyncio.gather(consume(), return_exceptions=True)
    assert fates(w0) == [Fate.UNKNOWN if cancellation == "caught" else Fate.DELIVERED]


@in_event_loop
async def test_a_cancellation_spoils_no_later_message_of_the_same_receive(fleet, w0, open_worker):
    async def swallow_one():
        other.send_to_all([1, 1], b"")  # The first message holds back word of its own channel.
        eventually(lambda: worker.stats().unread == 2)
        asyncio.current_task().cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await asyncio.Future()

    async def consume():
        for turn in range(3):
            await worker.receive(PATIENCE)
            if turn == 0:
                await swallow_one()

    other = open_worker("w2")
    w0.send(1, b"")
    async with AsyncWorker(fleet, "w1") as worker:
        eventually(lambda: worker.stats().unread)
        await asyncio.create_task(consume())
    assert (fates(w0), fates(other)) == ([Fate.UNKNOWN], [Fate.DELIVERED] * 2)


async def serve(worker, interrupt):
    await worker.receive(PATIENCE)
    interrupt()
    await asyncio.Future()


async def by_a_supervisor(worker):
    def stop():
        worker.stop_receiving()
        task.cancel()

    task = asyncio.current_task()
    try:
        await serve(worker, lambda: asyncio.get_running_loop().call_soon(stop))
    except asyncio.CancelledError:
        task.uncancel()
    assert [message async for message in worker] == []


async def by_a_time_limit(worker):
    try:
        async with asyncio.timeout(None) as limit:
            await serve(worker, lambda: limit.reschedule(0))
    except TimeoutError:
        pass
    assert await stop_and_list(worker) == []


async def by_wait_for(worker):
    try:
        # The message is waiting, and this leaves the loop many turns to take it.
        await asyncio.wait_for(serve(worker, str), 1)
    except TimeoutError:
        pass
    assert await stop_and_list(worker) == []


async def by_a_sibling(worker):
    async def fail():
        raise LookupError

    try:
        async with asyncio.TaskGroup() as group:
            await serve(worker, lambda: group.create_task(fail()))
    except Exception:
        pass
    assert await stop_and_list(worker) == []


async def stop_and_list(worker):
    worker.stop_receiving()
    return [message async for message in worker]


@pytest.mark.parametrize("consume", [by_a_supervisor, by_a_time_limit, by_wait_for, by_a_sibling])
@in_event_loop
async def test_a_drain_confirms_nothing_whose_cancellation_was_withdrawn(fleet, w0, consume):
    async with AsyncWorker(fleet, "w1") as worker:
        w0.send(1, b"")
        eventually(lambda: worker.stats().unread)
        await asyncio.create_task(consume(worker))
    assert fates(w0) == [Fate.UNKNOWN]


class Source:
    """Gives messages until it is told to stop, and then closes its worker."""

    def __init__(self, fleet):
        self.fleet, self.worker, self.stop = fleet, None, False

    def generate(self):
        with Worker(self.fleet, "w1") as worker:
            while not self.stop:
                yield worker.receive(PATIENCE)

    async def generate_async(self):
        async with AsyncWorker(self.fleet, "w1") as worker:
            while not self.stop:
                yield await worker.receive(PATIENCE)

    def next(self):
        self.worker = self.worker or Worker(self.fleet, "w1")
        return self.worker.close() if self.stop else self.worker.receive(PATIENCE)


HEADS = {
    "generator": "for _ in source.generate():",
    "async generator": "async for _ in source.generate_async():",
    "helper": "while True:\n  if not source.next(): break",
    "iterator": "for _ in iter(source.next, None):",
}


@pytest.mark.parametrize("head", HEADS)
@pytest.mark.parametrize("catches", [False, True])
@in_event_loop
async def test_a_source_that_closes_answers_for_no_catch_of_its_readers(fleet, w0, head, catches):
    body = "try: work(LookupError)\n  except LookupError: pass" if catches else "work(None)"
    names = {"work": work, "source": Source(fleet)}
    exec(f"async def consume():\n {HEADS[head]}\n  {body}\n  source.stop = True", names)
    w0.send(1, b"")
    await names["consume"]()
    assert fates(w0) == [Fate.UNKNOWN if catches else Fate.DELIVERED]


def test_a_retry_round_a_function_that_receives_and_closes_leaves_no_doubt(w0, w1):
    def serve():
        w1.receive(PATIENCE)
        w1.close()

    w0.send(1, b"")
    while True:
        with contextlib.suppress(LookupError):
            serve()
            break
    assert fates(w0) == [Fate.DELIVERED]
