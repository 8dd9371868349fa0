"""A named member of the fleet that sends and receives messages."""

from __future__ import annotations

import os
import threading
import time
from collections.abc import Callable, Generator, Iterable, Iterator
from contextlib import closing, contextmanager, suppress
from typing import TYPE_CHECKING

from . import _native
from ._errors import (
    Closed,
    Empty,
    Error,
    Evicted,
    InvalidArgument,
    NoRoom,
    TimedOut,
    Undelivered,
    from_code,
)
from ._handlers import Hand, Handler, Individual, confirming, current_thread
from ._native import Message
from ._queries import BlockingQueries, Path, Queries
from ._snapshot import POLL_SLICE
from ._values import Confirm, Interest, MessageId, Outcome, Stamp, Stats
from ._waiting import (
    ROOM_SLICE,
    SLICE,
    Deadline,
    Waiters,
    left_of,
    open_patiently,
    shares_its_thread,
    slices,
    wait_readable,
)

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer

NO_ROOM_IN_TIME = "the channel had no room in time"
NO_MESSAGE_IN_TIME = "no message came in time"
UNFLUSHED = "some messages had no outcome in time"
UNCOPIED = "the state did not have all of its copies in time"

# The interest in a flush that can finish.
FLUSH = 8
# How long `close` waits for other handlers, which may themselves be waiting for it to return.
HANDLER_GRACE = 1.0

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


class BaseWorker(Queries):
    """The calls that never wait, which Worker and AsyncWorker share."""

    id: int
    incarnation: int

    _confirming: Individual
    _live: object = None  # The handle again, until closing begins.
    _failed_flushes: tuple[int, str] = (0, "")  # How many, and why the last one did.
    _current_handler = staticmethod(current_thread)

    def _open(self, fleet: Path, name: str, timeout: float | None, news_about: NewsAbout) -> None:
        names = os.fsencode(fleet), os.fsencode(name), packed(news_about), news_about is True
        self._handle = open_patiently(lambda: _native.open_worker(*names), timeout)
        self._live = self._handle
        self._busy: list[Deadline] = []
        self._busy_lock = threading.RLock()
        self.id = _native.worker_id(self._handle)
        self.incarnation = _native.incarnation(self._handle)

    @property
    def max_message_bytes(self) -> int:
        """The fleet's limit on a payload."""
        return _native.max_message_bytes(self._handle)

    @property
    def earlier_outcomes_lost(self) -> bool:
        """True if earlier incarnations may have run whose messages' outcomes were lost."""
        return _native.outcomes_lost(self._handle)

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
            raise NoRoom("the channel has used its share of the send buffer")
        return sent

    def try_receive(self) -> Message | None:
        """The next message, or None if there is none."""
        handler = self._current_handler()
        message = self._take(_native.try_receive, self._confirming.hand(handler))
        if message is None:
            self._confirming.idle(self._handle)
        elif self._confirming.follows_messages:
            self._confirming.received(self._handle, handler, message)
        return message

    def confirm(self, id: MessageId) -> None:
        """Says that this message has been handled. `Confirm` says which others that covers."""
        if isinstance(id, Message):
            raise TypeError("expected a message's id, not the message: use message.id")
        self._confirming.confirm(self._handle, self._current_handler(), id)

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
        return _native.outcomes(self._handle)

    def stop_receiving(self) -> None:
        """Takes no more messages into the queue, so that the rest can be drained."""
        _native.stop_receiving(self._live)

    def stats(self) -> Stats:
        """Counts of messages, queue depths and memory."""
        return _native.stats(self._handle)

    def abandon(self) -> None:
        """Ends the incarnation as a crash would: it confirms nothing and waits for nothing."""
        self._live = self._handle = None

    def _take(
        self, receive: Callable[[object, Hand], Message | None], hand: Hand
    ) -> Message | None:
        if self._live is None:  # A `close` that is under way may be waiting for this handler.
            _native.confirm_all(self._handle, hand)
        return receive(self._live, hand)

    def _sending_to_all(
        self,
        peers: list[int],
        payload: ReadableBuffer,
        timeout: float | None,
        expires: float | None,
        results: list[MessageId | Error],
    ) -> Steps:
        deadline, life = Deadline(timeout), None if expires is None else Deadline(expires)
        found: dict[int, MessageId | Error] = {}
        left, wait = list(range(len(peers))), 0.0
        while left:
            if self._live is None and found:  # Those that were sent must still be told of.
                found.update((index, Closed("it has been closed")) for index in left)
                break
            waiting = [peers[index] for index in left]
            ids, why = _native.send_to_all(self._live, waiting, payload, wait, left_of(life))
            for index, id in zip(left, ids):
                found[index] = from_code(id, why) if isinstance(id, str) else id
                why = "" if isinstance(id, str) else why
            left = [index for index in left if isinstance(found[index], (NoRoom, TimedOut))]
            if left and deadline.left() <= 0:
                if timeout:
                    found.update((index, TimedOut(NO_ROOM_IN_TIME)) for index in left)
                break
            if left:
                wait = yield Interest.ROOM, max(0.0, min(ROOM_SLICE, deadline.left()))
        results.extend(found[index] for index in range(len(peers)))

    def _flushing(self, timeout: float | None) -> Steps:
        """Only the call that raises a failure takes it, so one that is cancelled loses none."""
        waits = slices(timeout, UNFLUSHED)
        count, failed_before = self.stats().sent, self._failed_flushes[0]
        wait = 0.0
        try:
            while not _native.flush_first(self._handle, count, wait):
                wait = yield FLUSH, next(waits)
        except Undelivered as error:
            self._failed_flushes = self._failed_flushes[0] + 1, str(error)
            raise
        if self._failed_flushes[0] != failed_before:  # One that overlapped this took the failure.
            raise Undelivered(self._failed_flushes[1])

    def _closing(self, handler: Handler, timeout: float | None) -> Steps:
        deadline, grace = Deadline(timeout), Deadline(HANDLER_GRACE)
        if self._live is None:
            return
        self._live = None
        try:
            while self._confirming.closing(self._handle, handler):
                if min(deadline.left(), grace.left()) <= 0:
                    break
                yield 0, 0.002
            _native.begin_close(self._handle)
            yield from self._flushing(deadline.left())
        except TimedOut:
            pass  # The native close judges that, with whatever has come since.
        finally:
            flushed = _native.close(self._handle)
        if not flushed:
            raise TimedOut(UNFLUSHED)


class Worker(BaseWorker, BlockingQueries):
    """Opens a new incarnation of the named worker, waiting up to `timeout` for its agent.

    Every call is safe from any thread. Leaving a `with` block calls `close`, or `abandon` if an
    exception is on its way out, so a message whose handler raised is not confirmed.
    """

    def __init__(
        self,
        fleet: Path,
        name: str,
        *,
        confirm: Confirm = Confirm.AUTOMATIC,
        timeout: float | None = 10,
        news_about: NewsAbout = (),
    ) -> None:
        self._confirming = confirming(confirm)
        self._open(fleet, name, timeout, news_about)
        self._interest: int = Interest.MESSAGES
        self._waiters = Waiters()
        self._thread = threading.local()

    def send(
        self,
        peer: int,
        payload: ReadableBuffer,
        timeout: float | None = None,
        *,
        expires: float | None = None,
    ) -> MessageId:
        """Like `try_send`, but waits for room. Raises TimedOut."""
        life = None if expires is None else Deadline(expires)
        sent = (
            _native.try_send(self._live, peer, payload)
            if life is None
            else _native.send(self._live, peer, payload, 0, life.left())
        )
        if sent is None:
            waits = slices(timeout, NO_ROOM_IN_TIME, ROOM_SLICE if shares_its_thread() else SLICE)
            while sent is None:
                wait = self._share_wait(Interest.ROOM, next(waits))
                sent = _native.send(self._live, peer, payload, wait, left_of(life))
        return sent

    def send_to_all(
        self,
        peers: Iterable[int],
        payload: ReadableBuffer,
        timeout: float | None = 0,
        *,
        expires: float | None = None,
    ) -> list[MessageId | Error]:
        """Sends one payload, kept once, and returns an id or the refusal for each peer.

        It waits up to `timeout` for the channels that have no room, and by default not at all.
        """
        results: list[MessageId | Error] = []
        self._run(self._sending_to_all(list(peers), payload, timeout, expires, results))
        return results

    def receive(self, timeout: float | None = None) -> Message:
        """Waits for a message. Raises TimedOut, or Empty when drained after `stop_receiving`."""
        try:
            hand = self._thread.hand
        except AttributeError:
            hand = self._thread.hand = self._confirming.hand(current_thread())
        message = None if self._live is None else _native.receive_now(self._live, hand)
        if message is None:
            message = self._wait_for_message(hand, timeout)
        if self._confirming.follows_messages:
            self._confirming.received(self._handle, current_thread(), message)
        return message

    def _wait_for_message(self, hand: Hand, timeout: float | None) -> Message:
        self._confirming.idle(self._handle)
        waits = slices(timeout, NO_MESSAGE_IN_TIME)
        # Waiting apart from taking leaves a message queued if a signal handler raises.
        while (message := self._take(_native.receive_now, hand)) is None:
            if wait := self._share_wait(Interest.MESSAGES, next(waits)):
                _native.wait_for_message(self._live, wait)
        return message

    def _poll(self, interest: int, seconds: float) -> None:
        try:
            with self._waiters.adding(interest) as interests:
                wait_readable(_native.worker_fd(self._handle, interests), seconds)
        finally:
            if interest != self._interest and self._live is not None and not self._waiters:
                self.fileno()

    def _share_wait(self, interest: int, seconds: float) -> float:
        """Returns how much of the wait is left to a native call."""
        if interest == 0:
            time.sleep(seconds)
        elif shares_its_thread():
            self._poll(interest, seconds)
        else:
            return seconds
        return 0

    def _run(self, steps: Steps) -> None:
        with closing(steps), suppress(StopIteration):
            step = next(steps)
            while True:
                step = steps.send(self._share_wait(*step))

    def __iter__(self) -> Iterator[Message]:
        """The messages, until the worker is closed, or drained after `stop_receiving`."""
        try:
            while True:
                yield self.receive()
        except (Closed, Empty):
            return

    def flush(self, timeout: float | None = None) -> None:
        """Waits until all that was sent has an outcome. Raises TimedOut or Undelivered."""
        self._run(self._flushing(timeout))

    def close(self, timeout: float | None = 10) -> None:
        """Flushes, and ends the incarnation even if that raises. A second call does nothing."""
        self._run(self._closing(current_thread(), timeout))

    def wait_for_copies(self, version: Stamp, timeout: float | None = None) -> None:
        """Waits until that version would survive the loss of two machines. Raises TimedOut."""
        polls = shares_its_thread()
        for wait in slices(timeout, UNCOPIED, POLL_SLICE if polls else SLICE):
            if _native.wait_for_copies(self._live, *version, 0 if polls else wait):
                return
            if polls:
                time.sleep(wait)

    def fileno(self, interest: Interest | None = None) -> int:
        """A level-triggered descriptor for `select`, readable for the interest last given."""
        if interest is not None:
            self._interest = interest
        return _native.worker_fd(self._live, self._interest)

    def __exit__(self, error_type: type[BaseException] | None, *error: object) -> None:
        if error_type is None:
            self.close()
        else:
            self.abandon()
