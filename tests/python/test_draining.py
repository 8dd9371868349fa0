"""To drain the queue, or to close from where the message came, makes no cut-short work done."""

import asyncio
import contextlib

import pytest
from conftest import PATIENCE, fates, in_event_loop, work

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


@pytest.mark.parametrize(
    "consume", [after_the_except_block, around_a_helper, by_suppress, in_the_same_loop]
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
