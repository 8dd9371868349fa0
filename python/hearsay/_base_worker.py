"""What Worker and AsyncWorker share."""

from __future__ import annotations

import os
import sys
import threading
import weakref
from collections.abc import Callable, Generator, Iterable, Iterator
from contextlib import contextmanager, suppress
from types import FrameType
from typing import TYPE_CHECKING, Generic, TypeVar

from . import _native
from ._automatic import Automatic
from ._confirming import Individual
from ._errors import Closed, Error, Evicted, InvalidArgument, NoRoom, TimedOut, Undelivered
from ._failures import Readers
from ._fanout import NO_ROOM, NO_ROOM_IN_TIME
from ._handlers import Handler, current_task
from ._manual import Manual
from ._native import Message
from ._places import Place
from ._queries import Path, Queries
from ._values import Confirm, MessageId, Outcome, Stamp, Stats
from ._waiting import Deadline, slices

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer

NO_MESSAGE_IN_TIME = "no message came in time"
UNFLUSHED = "some messages had no outcome in time"
UNCOPIED = "the state did not have all of its copies in time"

# The interest in a flush that can finish.
FLUSH = 8
# How long `close` waits for other handlers, which may themselves be waiting for it to return.
HANDLER_GRACE = 1.0
# Nothing announces that a handler has ended or a `close` is over, so it is looked for this often.
CLOSE_SLICE = 0.002
CLOSE_TIMEOUT = 10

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


def opener(fleet: Path, name: str, news_about: NewsAbout) -> Callable[[], object]:
    """One attempt to open the worker, which does not wait for an agent to start."""
    names = os.fsencode(fleet), os.fsencode(name), packed(news_about), news_about is True
    return lambda: _native.open_worker(*names)


_MODES: dict[Confirm, Callable[[], Individual]] = {
    Confirm.AUTOMATIC: Automatic,
    Confirm.MANUAL: Manual,
    Confirm.INDIVIDUAL: Individual,
}
_closed: set[weakref.ref[BaseWorker]] = set()


class Closure:
    """The one `close` that ends an incarnation, and its verdict."""

    def __init__(self, deadline: Deadline) -> None:
        self.deadline = deadline
        self.thread = threading.get_native_id()
        self.handler: Handler | None = current_task()  # None once it is over.
        # Not the exception itself, whose traceback would keep the worker alive.
        self.failure: tuple[type[Error], str] | None = TimedOut, UNFLUSHED
        self.told: weakref.WeakSet[Handler] = weakref.WeakSet()

    def tell(self) -> None:
        self.told.add(current_task())
        if self.failure is not None:
            raise self.failure[0](self.failure[1])


class BaseWorker(Queries):
    """The calls that never wait, and the steps of those that do."""

    id: int
    incarnation: int

    _confirming = Individual()
    _readers = Readers()  # Until it is open, when no call gets as far as to use it.
    _closure: Closure | None = None
    _name = ""
    _live: object = None  # The handle again, until closing begins.
    _flush_failure = ""  # Why the last flush failed.

    def _adopt(self, handle: object, confirm: Confirm) -> None:
        self._confirming, self._readers = _MODES[confirm](), Readers()
        self._fd = _native.new_descriptor()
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
    def earlier_outcomes_lost(self) -> bool:
        """True if earlier incarnations may have run whose messages' outcomes were lost."""
        return self._readers.outcomes_lost(self._handle, sys._getframe().f_back)

    def try_send(
        self, peer: int, payload: ReadableBuffer, *, expires: float | None = None
    ) -> MessageId:
        """Copies the payload and accepts the message, or raises the refusal, such as NoRoom.

        With `expires`, it is never handed over later than that many seconds from now.
        """
        sent = (
            _native.try_send(self._live, peer, payload)
            if expires is None
            else _native.send(self._live, peer, payload, 0, expires)
        )
        if sent is None:
            _native.count_refusals(self._handle, 1)
            raise NoRoom(NO_ROOM)
        return sent

    def _room_slices(self, timeout: float | None, longest: float) -> Iterator[float]:
        """The waits of one send, which counts as refused if they run out."""
        try:
            yield from slices(timeout, NO_ROOM_IN_TIME, longest)
        except TimedOut:
            _native.count_refusals(self._handle, 1)
            raise

    def try_receive(self) -> Message | None:
        """The next message, or None if there is none."""
        return self._take(_native.try_receive, self._confirming.locate(sys._getframe().f_back))

    def confirm(self, id: MessageId) -> None:
        """Says that this message has been handled. `Confirm` says which others that covers."""
        if isinstance(id, Message):
            raise TypeError("expected a message's id, not the message: use message.id")
        self._confirming.confirm(self._handle, sys._getframe().f_back, id)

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

    def publish(self, state: ReadableBuffer) -> Stamp:
        """Has agents keep this as the worker's state, and returns the version's stamp at once."""
        return _native.publish(self._live, state)

    def outcomes(self) -> list[Outcome]:
        """What became of sent messages, each reported once. Works after `close` too."""
        return self._readers.outcomes(self._handle, sys._getframe().f_back)

    def stop_receiving(self) -> None:
        """Takes no more messages into the queue, so that the rest can be drained."""
        self._confirming.begin_drain(sys._getframe().f_back)
        if not self._readers.is_closing:
            _native.stop_receiving(self._handle)

    def stats(self) -> Stats:
        """Counts of messages, queue depths and memory."""
        return _native.stats(self._handle)

    def abandon(self) -> None:
        """Ends the incarnation as a crash would: it confirms nothing and waits for nothing."""
        if self._handle is not None:
            self._readers.abandon()
            self._live = self._handle = None
            self._confirming = Individual()

    def __del__(self) -> None:
        if self._handle is not None and self._readers.has_last_words():
            if not self._readers.has_left_last_words(self, sys._getframe(), is_dropped=True):
                _native.end_in_order(self._handle)
            self.abandon()  # Reading the frames' variables may have put off their collection.

    def _succeed(self, name: str) -> None:
        """Call before opening, which answers for all that a closed handle of this name gave."""
        self._name = name
        for reference in _closed.copy():
            if (old := reference()) is not None and old._name == name:
                readers = old._readers
                if readers.has_last_words() and readers.has_left_last_words(
                    old, sys._getframe(1), is_dropped=False
                ):
                    old.abandon()

    def _take(
        self,
        receive: _native._Handover[tuple[object, list[Message] | None], Message | None],
        place: Place,
        comes_back: bool = True,
    ) -> Message | None:
        """Return the message with no further call: a signal handler might raise, and drop it."""
        confirming = self._confirming
        # Also once closing has begun, which may be waiting for this handler.
        hand = confirming.come_back(self._handle, place) if comes_back else confirming.hand(place)
        message = None
        try:
            message = receive[self._live, hand]
            return message
        finally:
            if message is None:
                confirming.idle(self._handle, place)

    def _flushing(self, timeout: float | None) -> Steps:
        """The native flush of a count that has failed goes on failing, so one that is cancelled or
        overtaken loses no failure. Its words name the messages, and so tell one that is old."""
        waits = slices(timeout, UNFLUSHED)
        count, raised_before = self.stats().sent, self._flush_failure
        wait = 0.0
        try:
            while not _native.flush_first(self._handle, count, wait):
                wait = yield FLUSH, next(waits)
        except Undelivered as error:
            if str(error) != raised_before:
                self._flush_failure = str(error)
                raise

    def _close(
        self, frame: FrameType | None, timeout: float | None, is_exit: bool = False
    ) -> Steps:
        """Settles at the call, and not at the first step, what the closer answers for."""
        deadline, place = Deadline(timeout), Place(frame)
        self._confirming.finish(self._handle, place)
        name = self._readers.name_of_closer(place if self._closure is None else None)
        return self._closing(place.handler, name, deadline, is_exit)

    def _leave(self, frame: FrameType | None) -> Steps:
        """The normal end of a `with` block, which outwaits a `close` that is under way."""
        others = 0.0 if self._closure is None else self._closure.deadline.left() + HANDLER_GRACE
        return self._close(frame, max(CLOSE_TIMEOUT, others), is_exit=True)

    def _can_wait_for(self, closure: Closure) -> bool:
        return True

    def _closing(self, closer: Handler, name: int, deadline: Deadline, is_exit: bool) -> Steps:
        if self._closure is None and self._live is not None:
            yield from self._ending(Closure(deadline), closer, name)
        elif self._closure is None or (self._closure.handler is None and not is_exit):
            return
        if (closure := self._closure) is None or current_task() in closure.told:
            return
        if closure.handler is not None and not self._can_wait_for(closure):
            return
        waits = slices(deadline.left(), UNFLUSHED, CLOSE_SLICE)
        while closure.handler is not None:
            yield 0, next(waits)
        closure.tell()

    def _ending(self, closure: Closure, closer: Handler, name: int) -> Steps:
        """Does nothing if another thread's closure comes first."""
        grace, failure = Deadline(HANDLER_GRACE), None
        try:
            if self._closure is not None or self._live is None:
                return
            self._closure, self._readers.is_closing, self._live = closure, True, None
            _closed.add(weakref.ref(self, _closed.discard))
            while self._confirming.awaits_others(self._handle, closer, closure.handler):
                if min(closure.deadline.left(), grace.left()) <= 0:
                    break
                self.coverage()  # Any call is a sign of life.
                yield 0, CLOSE_SLICE
            _native.begin_close(self._handle)
            yield from self._flushing(closure.deadline.left())
        except TimedOut:
            pass  # The native close judges that, with whatever has come since.
        except Error as error:
            failure = type(error), str(error)
        finally:
            if self._closure is closure:
                try:
                    if _native.close(self._handle, name):
                        closure.failure = failure
                except Error as error:
                    closure.failure = type(error), str(error)
                finally:
                    closure.handler = None
                    self._confirming = Individual()  # The old one's frames may hold this worker.


AnyWorker = TypeVar("AnyWorker", bound=BaseWorker)


class Loop(Generic[AnyWorker]):
    """The iterator of a `for` over a worker. It is dropped as the loop is left, and so learns of
    an exception that leaves it, or else where it was left with none."""

    _escapes: list[type[BaseException]] | None = None

    def __init__(self, worker: AnyWorker) -> None:
        self._worker = worker

    def _locate(self, frame: FrameType | None) -> Place:
        place = self._worker._confirming.locate(frame)
        place.is_of_loop = True
        if place.escapes is not self._escapes:
            # First, or an interruption right here would be held against the last message.
            self._worker._confirming.come_back(self._worker._handle, place)
            self._witness = _native.witness((place.escapes, place.stands))
            self._escapes = place.escapes
        return place
