"""The worker for asyncio."""

from __future__ import annotations

import asyncio
import itertools
import threading
import weakref
from collections.abc import AsyncIterator, Callable, Coroutine, Generator, Iterable
from concurrent.futures import Future
from contextlib import closing, suppress
from typing import TYPE_CHECKING, Any

from . import _native
from ._errors import Closed, Empty, Error
from ._handlers import Handler, confirming, current_task
from ._native import Message
from ._queries import Path
from ._readable import Readable
from ._snapshot import POLL_SLICE, require_version
from ._values import Confirm, Interest, MessageId, Stamp, State
from ._waiting import ROOM_SLICE, Deadline, left_of, slices
from ._worker import NO_MESSAGE_IN_TIME, NO_ROOM_IN_TIME, UNCOPIED, BaseWorker, NewsAbout, Steps

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer

# A task whose calls never have to wait still lets other tasks run this often.
CALLS_PER_TURN = 64
# As often as a worker that waits in the library shows life.
HEARTBEAT = 0.1


def in_background(call: Callable[[], None]) -> Future[None]:
    """Unlike an executor, it never holds up exit."""
    future: Future[None] = Future()
    future.set_running_or_notify_cancel()

    def run() -> None:
        try:
            future.set_result(call())
        except BaseException as error:
            future.set_exception(error)

    threading.Thread(target=run, name="hearsay", daemon=True).start()
    return future


def keep_alive(reference: weakref.ref[AsyncWorker]) -> None:
    """The reference is weak, so that a worker which nobody holds still ends."""
    worker = reference()
    if worker is not None and worker._live is not None:
        worker.coverage()  # Any call is a sign of life.
        asyncio.get_running_loop().call_later(HEARTBEAT, keep_alive, reference)


class AsyncWorker(BaseWorker):
    """A worker whose waiting calls are coroutines. Open it with `async with` or `await`.

    It belongs to one event loop, where any number of tasks may use it. A cancelled `send` has sent
    nothing, and a cancelled `receive` has taken nothing. It counts as alive while that loop runs.
    """

    _current_handler = staticmethod(current_task)
    _home_thread: int | None = None
    _home_loop: asyncio.AbstractEventLoop | None = None

    def __init__(
        self,
        fleet: Path,
        name: str,
        *,
        confirm: Confirm = Confirm.AUTOMATIC,
        timeout: float | None = 10,
        news_about: NewsAbout = (),
    ) -> None:
        self._options = (fleet, name, timeout, news_about)
        self._confirming = confirming(confirm)
        self._readable = Readable(lambda interest: _native.worker_fd(self._handle, interest))
        self._turn_is_over = itertools.cycle([False] * (CALLS_PER_TURN - 1) + [True])

    async def __aenter__(self) -> AsyncWorker:
        if self._handle is None:
            await asyncio.wrap_future(in_background(lambda: self._open(*self._options)))
            self._home_thread, self._home_loop = threading.get_ident(), asyncio.get_running_loop()
            keep_alive(weakref.ref(self))
        return self

    def __await__(self) -> Generator[Any, None, AsyncWorker]:
        return self.__aenter__().__await__()

    async def send(
        self,
        peer: int,
        payload: ReadableBuffer,
        timeout: float | None = None,
        *,
        expires: float | None = None,
    ) -> MessageId:
        """Like `try_send`, but waits for room. Raises TimedOut."""
        life = None if expires is None else Deadline(expires)
        if next(self._turn_is_over):
            await asyncio.sleep(0)
        if life is None and (sent := _native.try_send(self._live, peer, payload)) is not None:
            return sent
        waits = slices(timeout, NO_ROOM_IN_TIME, ROOM_SLICE)
        while (sent := _native.send(self._live, peer, payload, 0, left_of(life))) is None:
            await self._readable.wait(Interest.ROOM, next(waits))
        return sent

    async def send_to_all(
        self,
        peers: Iterable[int],
        payload: ReadableBuffer,
        timeout: float | None = 0,
        *,
        expires: float | None = None,
    ) -> list[MessageId | Error]:
        """As in `Worker`. If it is cancelled, the channels that had room have their messages."""
        if next(self._turn_is_over):
            await asyncio.sleep(0)
        results: list[MessageId | Error] = []
        await self._run(self._sending_to_all(list(peers), payload, timeout, expires, results))
        return results

    # `receive` and `close` note their caller at once, since `wait_for` and `shield` run the
    # coroutine in a task of its own.
    def receive(self, timeout: float | None = None) -> Coroutine[Any, Any, Message]:
        """Waits for a message. Raises TimedOut, or Empty when drained after `stop_receiving`."""
        # Finding the running loop costs a system call in Python 3.11.
        is_home = threading.get_ident() == self._home_thread
        handler = (is_home and asyncio.current_task(self._home_loop)) or current_task()
        _native.confirm_all(self._handle, self._confirming.hand(handler))
        return self._receive(handler, timeout)

    async def _receive(self, handler: Handler, timeout: float | None) -> Message:
        if next(self._turn_is_over):
            await asyncio.sleep(0)
        # Whatever is in the hand by now came from another receive that the task has under way.
        message = _native.receive_now(self._live, None)
        if message is None:
            self._confirming.idle(self._handle)
            waits = slices(timeout, NO_MESSAGE_IN_TIME)
            while message is None:
                await self._readable.wait(Interest.MESSAGES, next(waits))
                message = _native.receive_now(self._live, None)
        if (hand := self._confirming.hand(handler)) is not None:
            hand.append(message)
        if self._confirming.follows_messages:
            self._confirming.received(self._handle, handler, message)
        return message

    async def __aiter__(self) -> AsyncIterator[Message]:
        """The messages, until the worker is closed, or drained after `stop_receiving`."""
        try:
            while True:
                yield await self.receive()
        except (Closed, Empty):
            return

    async def flush(self, timeout: float | None = None) -> None:
        """Waits until all that was sent has an outcome. Raises TimedOut or Undelivered."""
        await self._run(self._flushing(timeout))

    async def wait_for_copies(self, version: Stamp, timeout: float | None = None) -> None:
        """Waits until that version would survive the loss of two machines. Raises TimedOut."""
        waits = slices(timeout, UNCOPIED, POLL_SLICE)
        while not _native.wait_for_copies(self._live, *version, 0):
            await asyncio.sleep(next(waits))

    async def fetch(self, q: int, timeout: float | None = None, *, incarnation: int = 0) -> State:
        """The newest state of q in reach. Raises Empty, OutOfReach or TimedOut."""
        states = [one async for one in self.snapshot(timeout, workers=[q], incarnation=incarnation)]
        return require_version(states[0])

    def close(self, timeout: float | None = 10) -> Coroutine[Any, Any, None]:
        """Flushes, and ends the incarnation even if that raises. A second call does nothing."""
        return self._close(current_task(), timeout)

    async def _close(self, handler: Handler, timeout: float | None) -> None:
        self._readable.wake()
        await self._run(self._closing(handler, timeout))

    async def _run(self, steps: Steps) -> None:
        with closing(steps), suppress(StopIteration):
            interest, seconds = next(steps)
            while True:
                await (
                    self._readable.wait(interest, seconds) if interest else asyncio.sleep(seconds)
                )
                interest, seconds = steps.send(0)

    def abandon(self) -> None:
        self._readable.wake()
        super().abandon()

    async def __aexit__(self, error_type: type[BaseException] | None, *error: object) -> None:
        if error_type is None:
            await self.close()
        else:
            self.abandon()
