"""The worker for asyncio."""

from __future__ import annotations

import asyncio
import itertools
import threading
import weakref
from collections import Counter
from collections.abc import (
    AsyncIterator,
    Callable,
    Collection,
    Coroutine,
    Generator,
    Hashable,
    Iterable,
)
from concurrent.futures import Future
from contextlib import closing, suppress
from typing import TYPE_CHECKING, Any

from . import _native
from ._base_worker import (
    ARRIVALS,
    NO_MESSAGE_IN_TIME,
    NO_OUTCOME_IN_TIME,
    WATCHED_OUTCOMES,
    BaseWorker,
    NewsAbout,
    Steps,
    opener,
)
from ._errors import Closed, Empty, Error, TimedOut, Undelivered
from ._fanout import Fanout
from ._lines import Lines, Ticket
from ._log import AsyncStateLog, LogStream
from ._modes import Confirm
from ._native import Message
from ._queries import Path
from ._readable import Readable
from ._snapshot import NO_STATE_IN_TIME, POLL_SLICE, Snapshot, require_version
from ._values import Fate, Interest, MessageId, Reply, Stamp, State, Track
from ._waiting import (
    ROOM_SLICE,
    SLICE,
    Deadline,
    QuickAnswers,
    T,
    expiry_in,
    left_of,
    open_patiently,
    room_wait,
    slices,
    turns,
)

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer

# As often as a worker that waits in the library shows life.
HEARTBEAT = 0.1
# Each holds two descriptors, and an agent serves only a few at a time.
MOST_FETCHES = 32
COPIES = QuickAnswers()


def line_for(peer: int, urgent: bool) -> Hashable:
    """An urgent send does not stand behind ordinary ones that wait for room."""
    return (peer, Track.URGENT) if urgent else peer


def in_background(call: Callable[[], T]) -> Future[T]:
    """Unlike an executor, it never holds up exit."""
    future: Future[T] = Future()
    future.set_running_or_notify_cancel()

    def run() -> None:
        try:
            future.set_result(call())
        except BaseException as error:
            future.set_exception(error)

    threading.Thread(target=run, name="hearsay", daemon=True).start()
    return future


async def open_in_background(attempt: Callable[[], object], timeout: float | None) -> object:
    """If this is cancelled, the attempts end, and what the last one may have opened is dropped."""
    is_over = threading.Event()

    def unless_over() -> object:
        return None if is_over.is_set() else attempt()

    try:
        # The future lives until the task next waits, and must not keep an abandoned worker open.
        box = await asyncio.wrap_future(
            in_background(lambda: [open_patiently(unless_over, timeout)])
        )
        return box.pop()
    finally:
        is_over.set()


def keep_alive(reference: weakref.ref[AsyncWorker]) -> None:
    """The reference is weak, so that a worker which nobody holds still ends."""
    worker = reference()
    if worker is not None and worker._live is not None:
        worker.coverage()  # Any call is a sign of life.
        asyncio.get_running_loop().call_later(HEARTBEAT, keep_alive, reference)


class AsyncWorker(BaseWorker):
    """A worker whose waiting calls are coroutines. Open it, once, with `async with` or `await`.

    It belongs to one event loop, where any number of tasks may use it. A cancelled `send` has sent
    nothing, and a cancelled `receive` has taken nothing. It counts as alive while that loop runs.
    Sends to one peer that overlap are accepted in the order in which they began.
    """

    def __init__(
        self,
        fleet: Path,
        name: str,
        *,
        confirm: Confirm = Confirm.ONE_AT_A_TIME,
        timeout: float | None = 10,
        news_about: NewsAbout = (),
        take_over: bool = False,
        fresh_queue: bool = False,
        join: bool = False,
        group: str = "",
    ) -> None:
        super().__init__(confirm)
        attempt = opener(
            fleet,
            name,
            confirm,
            news_about,
            group,
            take_over=take_over,
            fresh_queue=fresh_queue,
            join=join,
        )
        self._options = attempt, timeout
        self._opening = asyncio.Lock()
        self._has_opened = False
        self._fetching = asyncio.Semaphore(MOST_FETCHES)
        self._readable = Readable()
        self._lines = Lines()  # For room at each peer, for messages and for flushes.
        self._asking: dict[MessageId, Ticket] = {}  # By the request that each waits for.
        self._giving_way: Counter[int] = Counter()  # The sends that let other tasks run, by peer.
        self._turn_is_over = turns()

    async def __aenter__(self) -> AsyncWorker:
        async with self._opening:
            if not self._has_opened:
                self._adopt(await open_in_background(*self._options))
                self._has_opened = True
                keep_alive(weakref.ref(self))
            elif self._live is None:
                # Calls that still wait would take another incarnation's answers for their own.
                raise Closed("an AsyncWorker opens only once: make a new one")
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
        tag: int = 0,
        urgent: bool = False,
    ) -> MessageId:
        """Like `try_send`, but waits for room. Raises TimedOut."""
        expiry = None if expires is None else expiry_in(expires)
        if next(self._turn_is_over) or peer in self._giving_way:
            await self._give_way([peer])
        if expiry is None and tag == 0 and not urgent and peer not in self._lines:
            if (sent := _native.try_send(self._live, peer, payload)) is not None:
                return sent
        deadline, waits = Deadline(timeout), self._room_slices(timeout, ROOM_SLICE)
        with Ticket(self._lines, [line := line_for(peer, urgent)]) as ticket:
            while not ticket.is_first(line) or not (
                sent := _native.send(
                    self._live, peer, payload, room_wait(timeout), expiry, tag, urgent
                )
            ):
                await self._wait(ticket, Interest.ROOM, next(waits), deadline)
                # Those that were woken with it must try before its next send does.
                self._turn_is_over = turns(0)
        return sent

    async def send_to_all(
        self,
        peers: Iterable[int],
        payload: ReadableBuffer,
        timeout: float | None = 0,
        *,
        expires: float | None = None,
        tag: int = 0,
        urgent: bool = False,
    ) -> list[MessageId | Error]:
        """As in `Worker`. If it is cancelled, the channels that had room have their messages."""
        fanout = Fanout(peers, payload, timeout, expires, tag, urgent)
        if next(self._turn_is_over) or any(peer in self._giving_way for peer in fanout.peers):
            await self._give_way(fanout.peers)
        with Ticket(self._lines, (line_for(peer, urgent) for peer in fanout.peers)) as ticket:
            while not fanout.attempt(self, 0, lambda peer: ticket.is_first(line_for(peer, urgent))):
                ticket.keep_only([line_for(peer, urgent) for peer in fanout.waiting()])
                await self._wait(ticket, Interest.ROOM, fanout.next_wait(), fanout.deadline)
        return fanout.results

    async def request(
        self, peer: int, payload: ReadableBuffer, timeout: float | None = None, *, tag: int = 0
    ) -> Reply:
        """As in `Worker`. Many may be under way. One that is cancelled may still be handled."""
        expiry, deadline = expiry_in(timeout), Deadline(timeout)
        if peer in self._giving_way:
            await self._give_way([peer])
        waits = self._room_slices(timeout, ROOM_SLICE)
        with Ticket(self._lines, [line := line_for(peer, True)]) as ticket:
            while not ticket.is_first(line) or not (
                sent := _native.send_request(
                    self._live, peer, payload, room_wait(timeout), expiry, tag
                )
            ):
                await self._wait(ticket, Interest.ROOM, next(waits), deadline)
        try:
            with Ticket(self._lines, ["replies"]) as self._asking[sent]:
                while (reply := self.try_take_reply(sent)) is None:
                    await self._await_replies(self._asking[sent], max(deadline.left(), POLL_SLICE))
                return reply
        finally:
            self._asking.pop(sent, None)
            self.cancel_request(sent)

    async def _await_replies(self, ticket: Ticket, seconds: float) -> None:
        """The first in line watches for all, and wakes just those whose requests have ended."""
        await self._wait(ticket, Interest.REPLIES, min(seconds, SLICE), Deadline(seconds))
        while ticket.leads_any() and (finished := _native.next_finished_request(self._live)):
            if finished in self._asking:
                self._asking[finished].wake()

    async def reply(
        self, request: MessageId | Message, payload: ReadableBuffer, timeout: float | None = None
    ) -> None:
        """Like `try_reply`, but waits for room. Raises TimedOut."""
        if _native.reply(self._live, request, payload, 0):
            return
        line = "reply", request.sender if isinstance(request, Message) else request[0]
        deadline, waits = Deadline(timeout), self._room_slices(timeout, ROOM_SLICE)
        with Ticket(self._lines, [line]) as ticket:
            while not ticket.is_first(line) or not _native.reply(
                self._live, request, payload, room_wait(timeout)
            ):
                await self._wait(ticket, Interest.ROOM, next(waits), deadline)

    async def _give_way(self, peers: Collection[int]) -> None:
        """Later sends to these peers do so too, and the loop resumes them in the same order."""
        self._giving_way.update(peers)
        try:
            await asyncio.sleep(0)
        finally:
            for peer in peers:
                self._giving_way[peer] -= 1
                if not self._giving_way[peer]:
                    del self._giving_way[peer]

    # It notes its caller at once, since `wait_for` and `shield` may run it in a task of its own.
    def receive(
        self, timeout: float | None = None, *, track: Track | None = None
    ) -> Coroutine[Any, Any, Message]:
        """Waits for a message, which must then be settled, as by `with message:`.

        Raises TimedOut, Unsettled, or Empty when drained after `stop_receiving`.
        """
        return self._receive(self._receiver(), timeout, track)

    async def _receive(
        self, receiver: object, timeout: float | None, track: Track | None
    ) -> Message:
        if next(self._turn_is_over):
            await asyncio.sleep(0)
        if (message := _native.receive_now[self._live, receiver, track]) is not None:
            return message
        deadline, waits = Deadline(timeout), slices(timeout, NO_MESSAGE_IN_TIME)
        while True:
            # It leaves the line before it takes a message, after which it must call nothing.
            with Ticket(self._lines, [("messages", track)]) as ticket:
                for seconds in waits:
                    await self._wait(ticket, ARRIVALS[track], seconds, deadline)
                    if _native.wait_for_message(self._live, track, 0):
                        break
            if (message := _native.receive_now[self._live, receiver, track]) is not None:
                return message

    def __aiter__(self) -> AsyncIterator[Message]:
        """The messages, until the worker is closed, or drained after `stop_receiving`."""
        return AsyncMessages(self, None)

    def messages(self, track: Track) -> AsyncIterator[Message]:
        """The same for one track, so that each can have a task of its own."""
        return AsyncMessages(self, track)

    async def flush(self, timeout: float | None = None) -> None:
        """Waits until all that was sent has an outcome.

        Raises TimedOut, Undelivered or OutcomesUnread.
        """
        try:
            await self._run(self._flushing(timeout), Deadline(timeout))
        except Undelivered as error:
            self._raised_failure = error.args[0]
            raise

    async def resume(self, timeout: float | None = None) -> State:
        """This worker's state to go on from, whose stamp is not `known` if there is none.

        It waits until no saved version can be later, and no earlier incarnation can save again,
        even one that still runs. Raises TimedOut.
        """
        return await anext(aiter(Snapshot(self, _native.begin_resume(self._handle), timeout)))

    async def open_log(
        self, timeout: float | None = None, *, replaces: Stamp | None = None
    ) -> AsyncStateLog:
        """`resume`, for state that is kept as a log. An incarnation opens it once.

        Raises TimedOut, or Incompatible if the state was published. Given that version's stamp as
        `replaces`, the log is empty, and its first commit replaces the version.
        """
        log = AsyncStateLog(self, _native.open_log(self._live, *(replaces or (0, 0))), timeout)
        return await log._opened_in_task()

    async def read_log(
        self, q: int, timeout: float | None = None, *, incarnation: int = 0
    ) -> LogStream:
        """As in `Worker`."""
        log = LogStream(self, _native.read_log(self._handle, q, incarnation), timeout)
        return await log._opened_in_task()

    async def wait_for_outcome(self, id: MessageId, timeout: float | None = None) -> Fate:
        """As in `Worker`. Any number of tasks may wait at once."""
        if not isinstance(id, MessageId):
            # It may have been through JSON. This call refuses what is no id.
            _native.wait_for_outcome(self._handle, id, 0)
            id = id.id if isinstance(id, Message) else MessageId(*id)
        try:
            return await self._await_outcome(id, timeout)
        finally:
            if id not in self._lines and self._handle is not None:
                _native.unwatch_outcome(self._handle, id)

    async def _await_outcome(self, id: MessageId, timeout: float | None) -> Fate:
        deadline, waits = Deadline(timeout), slices(timeout, NO_OUTCOME_IN_TIME)
        # The first in line for outcomes watches for all. The other line lists who awaits this one.
        with Ticket(self._lines, ["outcomes", id]) as ticket:
            while (fate := _native.watch_outcome(self._handle, id)) is None:
                seconds = next(waits)
                if not ticket.is_first("outcomes"):
                    await ticket.moves_up(deadline.left())
                    continue
                await self._readable.wait(self._descriptor, WATCHED_OUTCOMES, seconds, self._ready)
                while over := _native.next_watched_outcome(self._handle):
                    for other in self._lines.get(over, ()):
                        other.wake()
            return fate

    async def wait_for_copies(self, version: Stamp, timeout: float | None = None) -> None:
        """Waits until three disks have that version, or all of a smaller fleet. Raises TimedOut."""
        deadline, waits = Deadline(timeout), COPIES.hasten(itertools.repeat(POLL_SLICE))
        while not self._is_saved_within(0, version, deadline):
            await asyncio.sleep(deadline.slice(next(waits)))

    async def fetch(self, q: int, timeout: float | None = None, *, incarnation: int = 0) -> State:
        """The newest state of q in reach. Raises Empty, OutOfReach or TimedOut."""
        deadline = None if timeout is None else Deadline(timeout)
        try:
            async with asyncio.timeout(timeout):
                await self._fetching.acquire()
        except TimeoutError:
            raise TimedOut(NO_STATE_IN_TIME) from None
        try:
            snapshot = self.snapshot(left_of(deadline), workers=[q], incarnation=incarnation)
            return require_version([one async for one in snapshot][0])
        finally:
            self._fetching.release()

    async def leave_group(self, timeout: float | None = 10) -> None:
        """Gives its keys to the rest of its group, until it starts again. Raises NoAgent."""
        await open_in_background(lambda: _native.leave_group(self._live), timeout)

    async def close(self, timeout: float | None = 10) -> None:
        """Flushes, and ends the incarnation even if that raises, or it raises Unsettled.

        While another's `close` is under way, it waits for that and raises the same. After it, it
        does nothing.
        """
        await self._run_closing(self._closing(timeout))

    async def _run_closing(self, steps: Steps) -> None:
        self._readable.wake()
        await self._run(steps, None)

    async def _run(self, steps: Steps, deadline: Deadline | None) -> None:
        """With a deadline, it waits behind the earlier flushes, since it cannot end before them."""
        with closing(steps), suppress(StopIteration):
            interest, seconds = next(steps)
            with Ticket(self._lines, ["flushes"] if deadline else []) as ticket:
                while True:
                    if interest == 0:
                        await asyncio.sleep(seconds)
                    elif deadline is None:
                        await self._readable.wait(self._descriptor, interest, seconds, self._ready)
                    else:
                        await self._wait(ticket, interest, seconds, deadline)
                    interest, seconds = steps.send(0)

    async def _wait(self, ticket: Ticket, interest: int, seconds: float, until: Deadline) -> None:
        """Only the first of a line watches the descriptor, so a long line costs nothing."""
        if ticket.leads_any():
            await self._readable.wait(self._descriptor, interest, seconds, self._ready)
        else:
            await ticket.moves_up(until.left())

    def _descriptor(self, interest: int) -> int:
        return _native.worker_fd(self._handle, self._fd, interest)

    def _ready(self, interest: int) -> int:
        return _native.ready(self._handle, interest)

    def abandon(self) -> None:
        self._readable.wake()
        super().abandon()

    async def __aexit__(self, error_type: type[BaseException] | None, *error: object) -> None:
        if error_type is None:
            await self._run_closing(self._leaving())
        else:
            self.abandon()


class AsyncMessages:
    def __init__(self, worker: AsyncWorker, track: Track | None) -> None:
        self._track = track
        self._worker = worker

    def __aiter__(self) -> AsyncMessages:
        return self

    def __anext__(self) -> Coroutine[Any, Any, Message]:
        """Like `receive`, it notes its caller at once."""
        return self._next(self._worker._receiver())

    async def _next(self, receiver: object) -> Message:
        try:
            return await self._worker._receive(receiver, None, self._track)
        except (Closed, Empty):
            raise StopAsyncIteration from None
