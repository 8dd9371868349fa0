"""What Worker and AsyncWorker share."""

from __future__ import annotations

import os
import threading
import weakref
from collections.abc import Callable, Generator, Iterable, Iterator
from contextlib import contextmanager, suppress
from typing import TYPE_CHECKING

from . import _native
from ._errors import Closed, Error, Evicted, InvalidArgument, NoAgent, NoRoom, TimedOut, Undelivered
from ._fanout import NO_ROOM, NO_ROOM_IN_TIME
from ._handlers import current_handler
from ._modes import Confirm
from ._native import Message
from ._queries import Path, Queries
from ._values import Interest, MessageId, Outcome, Reply, Stamp, Stats, Track
from ._waiting import SLICE, Deadline, expiry_in, slices

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer

NO_MESSAGE_IN_TIME = "no message came in time"
NO_OUTCOME_IN_TIME = "the message had no outcome in time"
UNFLUSHED = "some messages had no outcome in time"

# The interest in a flush that can finish.
FLUSH = 8
# That in the outcome of a message that is watched.
WATCHED_OUTCOMES = 128
# That in the messages of a track, or of any.
ARRIVALS = {
    None: Interest.MESSAGES,
    Track.ORDINARY: Interest.ORDINARY_MESSAGES,
    Track.URGENT: Interest.URGENT_MESSAGES,
}
# How long `close` waits for handlers to settle their messages. They may be waiting for it.
HANDLER_GRACE = 1.0
# Nothing announces that a message is settled or a `close` is over, so it is looked for this often.
CLOSE_SLICE = 0.002
CLOSE_TIMEOUT = 10
# Between two attempts to retire.
RETRY_PAUSE = 0.025

# What a call does whose waits are its caller's: it yields an interest, or 0 to sleep, and the most
# seconds to wait, and is sent the seconds that it may spend in a native wait instead.
Steps = Generator[tuple[int, float], float, None]

# The names of the third parties that `message.news.entries` lists, or True for all.
NewsAbout = Iterable[str] | bool


def packed(news_about: NewsAbout) -> bytes:
    if isinstance(news_about, (str, bytes)):
        raise TypeError("news_about takes a list of names, or True for all")
    names = [] if isinstance(news_about, bool) else [os.fsencode(name) for name in news_about]
    if any(0 in name for name in names):
        raise InvalidArgument("a name in news_about has a zero byte")
    return b"".join(name + b"\0" for name in names)


OPEN_FLAGS = {"take_over": 1, "fresh_queue": 2, "join": 4, "news_about_all": 8}


def opener(
    fleet: Path, name: str, confirm: Confirm, news_about: NewsAbout, group: str, **switches: bool
) -> Callable[[], object]:
    """One attempt to open the worker, which does not wait for an agent to start."""
    switches["news_about_all"] = news_about is True
    for switch, value in switches.items():
        # Text such as "false" must not pass for the statement that a machine is off.
        if not isinstance(value, bool):
            raise TypeError(f"{switch} takes True or False")
    flags = sum(OPEN_FLAGS[switch] for switch, value in switches.items() if value)
    mode = list(Confirm).index(Confirm(confirm))
    options = os.fsencode(fleet), os.fsencode(name), mode, packed(news_about), flags
    return lambda: _native.open_worker(*options, os.fsencode(group))


class Closure:
    """The one `close` that ends an incarnation, and its verdict."""

    def __init__(self, deadline: Deadline) -> None:
        self.deadline = deadline
        self.thread = threading.get_native_id()
        self.handler: object = current_handler()  # None once it is over.
        # Not the exception itself, whose traceback would keep the worker alive.
        self.failure: tuple[type[Error], str] | None = TimedOut, UNFLUSHED
        self.told: weakref.WeakSet[object] = weakref.WeakSet()

    def tell(self) -> None:
        self.told.add(current_handler())
        if self.failure is not None:
            raise self.failure[0](self.failure[1])


class BaseWorker(Queries):
    """The calls that never wait, and the steps of those that do."""

    id: int
    incarnation: int

    _closure: Closure | None = None
    _is_ending = False
    _live: object = None  # The handle again, until closing begins.
    # The words of the last Undelivered that a flush has raised to the program. Nothing is called
    # once they are stored, so no signal handler's exception can take its place.
    _raised_failure = ""

    def __init__(self, confirm: Confirm) -> None:
        self._is_manual = confirm == Confirm.MANUAL
        self._fd = _native.new_descriptor()

    def _adopt(self, handle: object) -> None:
        self._live = self._handle = handle
        self._busy: list[Deadline] = []
        self._busy_lock = threading.RLock()
        _native.count_refusals(handle, 0)  # A wait for room is made of many attempts.
        self.id = _native.worker_id(self._handle)
        self.incarnation = _native.incarnation(self._handle)

    @property
    def max_message_bytes(self) -> int:
        """The fleet's limit on a payload."""
        return _native.max_message_bytes(self._handle)

    @property
    def max_urgent_bytes(self) -> int:
        """The same for urgent messages, requests and replies. 0 if memory had no room for those."""
        return _native.max_urgent_bytes(self._handle)

    @property
    def earlier_outcomes_lost(self) -> bool:
        """True if earlier incarnations may have run whose messages' outcomes were lost."""
        return _native.outcomes_lost(self._handle)

    def dismiss_lost_outcomes(self) -> None:
        """`dismiss`, for `earlier_outcomes_lost`. That stays true for this incarnation."""
        _native.dismiss_lost_outcomes(self._handle)

    def try_send(
        self,
        peer: int,
        payload: ReadableBuffer,
        *,
        expires: float | None = None,
        tag: int = 0,
        urgent: bool = False,
    ) -> MessageId:
        """Copies the payload and accepts the message, or raises the refusal, such as NoRoom.

        With `expires`, it is never handed over later than that many seconds from now, unless
        its machine's clocks stood still and no neighbour has been heard since. Its receiver
        sees the `tag`, of 64 bits. An `urgent` one passes any backlog of ordinary ones.
        """
        sent = (
            _native.try_send(self._live, peer, payload)
            if expires is None and tag == 0 and not urgent
            else _native.send(self._live, peer, payload, 0, expiry_in(expires), tag, urgent)
        )
        if sent is None:
            raise self._refusal()
        return sent

    def try_request(
        self, peer: int, payload: ReadableBuffer, timeout: float | None = None, *, tag: int = 0
    ) -> MessageId:
        """Sends a request whose deadline is `timeout` from now, or raises as `try_send` does."""
        sent = _native.send_request(self._live, peer, payload, 0, expiry_in(timeout), tag)
        if sent is None:
            raise self._refusal()
        return sent

    def try_take_reply(self, request: MessageId) -> Reply | None:
        """None while that request stays open. Otherwise it ends as `request` does."""
        return _native.take_reply[self._live, request]

    def cancel_request(self, request: MessageId) -> None:
        """Ends a request whose reply is no longer wanted. It may still be handled."""
        if (handle := self._handle) is not None:
            _native.cancel_request(handle, request)

    def try_reply(self, request: MessageId | Message, payload: ReadableBuffer) -> None:
        """Answers a request, which must still be settled, or raises as `try_send` does."""
        if not _native.reply(self._live, request, payload, 0):
            raise self._refusal()

    def _refusal(self) -> NoRoom:
        _native.count_refusals(self._handle, 1)
        return NoRoom(NO_ROOM)

    def _room_slices(self, timeout: float | None, longest: float) -> Iterator[float]:
        """The waits of one send, which counts as refused if they run out."""
        try:
            yield from slices(timeout, NO_ROOM_IN_TIME, longest)
        except TimedOut:
            _native.count_refusals(self._handle, 1)
            raise

    def try_receive(self, *, track: Track | None = None) -> Message | None:
        """The next message, or None if there is none. Raises Unsettled."""
        return _native.try_receive[self._live, self._receiver(), track]

    def _receiver(self) -> object:
        """Who is asking for a message, where one's `confirm` could cover another's.

        A handler has one such reference for as long as the native worker keeps it.
        """
        return weakref.ref(current_handler()) if self._is_manual else None

    def confirm(self, id: MessageId | Message) -> None:
        """Says that this message's work is done. `Confirm` says which others that covers.

        Any thread or task may settle any message. Only the first settlement counts.
        """
        _native.confirm(self._handle, id)

    def reject(self, id: MessageId | Message | None = None) -> None:
        """Says that this message's work failed, or with no id, that of all that are unsettled.

        Its sender is told UNKNOWN, and it is not delivered again.
        """
        if id is None:
            _native.reject_all(self._handle)
        else:
            _native.reject(self._handle, id)

    def has_unsettled(self) -> bool:
        """Whether any message that was received is neither confirmed nor rejected."""
        return _native.has_unsettled(self._handle)

    def tick(self) -> Stamp:
        """Records a local event, which is always a new one."""
        return _native.tick(self._live)

    def busy_for(self, seconds: float) -> None:
        """Counts as alive for that long without a call. Each call replaces the last."""
        if not seconds >= 0:
            raise InvalidArgument("a worker can be busy for 0 to 24 hours")
        _native.busy_for(self._live, seconds)

    @contextmanager
    def busy(self, seconds: float) -> Iterator[None]:
        """`busy_for`, until the block ends. Blocks may overlap, also across threads and tasks."""

        def renew() -> None:
            self.busy_for(max([0, *(other.left() for other in self._busy)]))

        with self._busy_lock:
            self.busy_for(seconds)
            self._busy.append(until := Deadline(seconds))
            renew()
        try:
            yield
        finally:
            with self._busy_lock, suppress(Closed, Evicted):
                self._busy.remove(until)
                renew()

    def hold(self, q: int, stamp: Stamp | None) -> None:
        """Says that this worker keeps q's state as of that stamp. None lets go."""
        _native.hold(self._live, q, *(Stamp() if stamp is None else stamp))

    def _is_saved_within(self, wait: float, version: Stamp, deadline: Deadline) -> bool:
        """Past the deadline it raises the library's TimedOut, which says what is in the way."""
        try:
            _native.wait_for_copies(self._live, *version, wait)
        except TimedOut:
            if deadline.left() <= 0:
                raise
            return False
        return True

    def publish(self, state: ReadableBuffer) -> Stamp:
        """Has agents keep this as the worker's state, and returns the version's stamp at once."""
        return _native.publish(self._live, state)

    def outcomes(self) -> list[Outcome]:
        """What became of sent messages, each reported once. Works after `close` too."""
        return _native.outcomes[self._handle]

    def dismiss(self, outcome: Outcome) -> None:
        """Says that this failure has been acted on, so that no later incarnation is told of it.

        Works after `close` too, until the successor opens.
        """
        _native.dismiss(self._handle, outcome)

    def stop_receiving(self, *, for_successor: bool = False, track: Track | None = None) -> None:
        """From now on, receives give only the messages that are already queued.

        Later ones wait at their senders, or with `for_successor` in the queue. With `track`, the
        other goes on as before.
        """
        if not self._is_ending:
            stop = _native.stop_for_successor if for_successor else _native.stop_receiving
            stop(self._handle, track)

    def set_queue_grace(self, seconds: float) -> None:
        """How long the queue waits for a successor on this machine, once this incarnation ends."""
        if not seconds >= 0:
            raise InvalidArgument("a queue's grace can be 0 to 24 hours")
        _native.set_queue_grace(self._live, seconds)

    def left_unsettled(self) -> list[Outcome]:
        """The ranges that the last incarnation to receive anything here left unsettled."""
        return _native.left_unsettled(self._handle)

    def retire_at_close(self) -> None:
        """Has `close` also remove the worker from the fleet, with its saved state."""
        if not self._is_ending:
            _native.retire_at_close(self._handle)

    def stats(self) -> Stats:
        """Counts of messages, queue depths and memory."""
        return _native.stats(self._handle)

    def abandon(self) -> None:
        """Ends the incarnation as a crash would: it confirms nothing and waits for nothing."""
        if (handle := self._handle) is not None:
            self._is_ending = True
            self._live = self._handle = None
            _native.shorten_waits(handle)

    def _flushing(self, timeout: float | None, longest: float = SLICE) -> Steps:
        """The native worker keeps the last failure, so a flush that is interrupted or overtaken
        loses none. Its words name the messages, and so tell one that is old."""
        waits = slices(timeout, UNFLUSHED, longest)
        count, raised_before = self.stats().sent, self._raised_failure
        wait = 0.0
        with suppress(Undelivered):
            while not _native.flush_first(self._handle, count, wait):
                wait = yield FLUSH, next(waits)
        self._raise_failure_since(raised_before)

    def _raise_failure_since(self, raised: str) -> None:
        if (words := _native.flush_failure(self._handle)) != raised:
            raise Undelivered(words)

    def _retiring(self, deadline: Deadline) -> Steps:
        """An attempt that has begun is finished, even after the deadline."""
        while True:
            try:
                if _native.try_retire(self._handle):
                    return
            except NoAgent:
                if deadline.left() <= 0:
                    raise
                yield 0, RETRY_PAUSE
            else:
                yield 0, CLOSE_SLICE

    def _leaving(self) -> Steps:
        """The normal end of a `with` block, which outwaits a `close` that is under way."""
        others = 0.0 if self._closure is None else self._closure.deadline.left() + HANDLER_GRACE
        return self._closing(max(CLOSE_TIMEOUT, others), is_exit=True)

    def _can_wait_for(self, closure: Closure) -> bool:
        return True

    def _closing(self, timeout: float | None, is_exit: bool = False) -> Steps:
        deadline = Deadline(timeout)
        if self._closure is None and self._live is not None:
            yield from self._ending(Closure(deadline))
        elif self._closure is None or (self._closure.handler is None and not is_exit):
            return
        if (closure := self._closure) is None or current_handler() in closure.told:
            return
        if closure.handler is not None and not self._can_wait_for(closure):
            return
        waits = slices(deadline.left(), UNFLUSHED, CLOSE_SLICE)
        while closure.handler is not None:
            yield 0, next(waits)
        closure.tell()

    def _ending(self, closure: Closure) -> Steps:
        """Does nothing if another thread's closure comes first."""
        grace, failure = Deadline(HANDLER_GRACE), None
        try:
            if self._closure is not None or self._live is None:
                return
            self._closure, self._is_ending, self._live = closure, True, None
            _native.shorten_waits(self._handle)
            while self.has_unsettled() and min(closure.deadline.left(), grace.left()) > 0:
                self.coverage()  # Any call is a sign of life.
                yield 0, CLOSE_SLICE
            _native.begin_close(self._handle)
            try:
                yield from self._flushing(closure.deadline.left())
            except TimedOut:
                pass  # The native close judges that, with whatever has come since.
            except Error as error:
                failure = type(error), str(error)
            yield from self._retiring(closure.deadline)
        except Error as error:
            failure = failure or (type(error), str(error))
        finally:
            if self._closure is closure:
                try:
                    with suppress(Error):
                        _native.try_retire(self._handle)  # After it, the native close never waits.
                    if _native.close(self._handle):
                        self._raise_failure_since(self._raised_failure)
                        closure.failure = failure
                except Error as error:
                    closure.failure = type(error), str(error)
                finally:
                    closure.handler = None
