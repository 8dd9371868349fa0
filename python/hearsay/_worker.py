"""A named member of the fleet that sends and receives messages."""

from __future__ import annotations

import threading
from collections.abc import Iterable, Iterator
from contextlib import closing, suppress
from typing import TYPE_CHECKING

from . import _native
from ._base_worker import (
    ARRIVALS,
    NO_MESSAGE_IN_TIME,
    NO_OUTCOME_IN_TIME,
    BaseWorker,
    Closure,
    NewsAbout,
    Steps,
    opener,
)
from ._errors import Closed, Empty, Error, Undelivered
from ._fanout import Fanout
from ._handlers import current_handler
from ._log import StateLog
from ._modes import Confirm
from ._native import Message
from ._queries import BlockingQueries, Path
from ._snapshot import POLL_SLICE, Snapshot
from ._values import Fate, Interest, MessageId, Reply, Stamp, State, Track
from ._waiting import (
    ROOM_SLICE,
    SLICE,
    Deadline,
    Interests,
    expiry_in,
    native_slice,
    open_patiently,
    pause,
    room_wait,
    shares_its_thread,
    slices,
    wait_readable,
)

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer


class Worker(BaseWorker, BlockingQueries):
    """Opens a new incarnation of the named worker, waiting up to `timeout` for its agent.

    With `join`, a new name is added to the fleet, and an old one is moved to this machine.

    Every call is safe from any thread. Leaving a `with` block calls `close`, or `abandon` if an
    exception is on its way out.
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
        self._adopt(open_patiently(attempt, timeout))
        self._interest: int = Interest.MESSAGES
        self._waiters = Interests()

    def send(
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
        sent = (
            _native.try_send(self._live, peer, payload)
            if expiry is None and tag == 0 and not urgent
            else _native.send(self._live, peer, payload, 0, expiry, tag, urgent)
        )
        if sent is None:
            waits = self._room_slices(
                timeout, ROOM_SLICE if shares_its_thread() else native_slice()
            )
            while sent is None:
                wait = room_wait(timeout, self._share_wait(Interest.ROOM, next(waits)))
                sent = _native.send(self._live, peer, payload, wait, expiry, tag, urgent)
        return sent

    def send_to_all(
        self,
        peers: Iterable[int],
        payload: ReadableBuffer,
        timeout: float | None = 0,
        *,
        expires: float | None = None,
        tag: int = 0,
        urgent: bool = False,
    ) -> list[MessageId | Error]:
        """Sends one payload, kept once, and returns an id or the refusal for each peer.

        It waits up to `timeout` for the channels that have no room, and by default not at all.
        """
        fanout, wait = Fanout(peers, payload, timeout, expires, tag, urgent), 0.0
        while not fanout.attempt(self, wait):
            wait = self._share_wait(Interest.ROOM, fanout.next_wait(native_slice(ROOM_SLICE)))
        return fanout.results

    def request(
        self, peer: int, payload: ReadableBuffer, timeout: float | None = None, *, tag: int = 0
    ) -> Reply:
        """Sends an urgent message that expires after `timeout`, and waits for its reply.

        Raises Undelivered if it was never received. After TimedOut or Unanswered it may have been.
        """
        expiry, wait, waits = expiry_in(timeout), 0.0, self._slices_for_room(timeout)
        while (sent := _native.send_request(self._live, peer, payload, wait, expiry, tag)) is None:
            wait = room_wait(timeout, self._share_wait(Interest.ROOM, next(waits)))
        try:
            return self.wait_for_reply(sent)
        finally:
            self.cancel_request(sent)

    def wait_for_reply(self, request: MessageId) -> Reply:
        """The rest of `request`, after `try_request`."""
        while (reply := _native.take_reply[self._live, request]) is None:
            # Another request's reply would keep the descriptor readable, so a greenlet polls.
            if shares_its_thread():
                pause(POLL_SLICE)
            else:
                _native.wait_for_result(self._live, request, native_slice())
        return reply

    def reply(
        self, request: MessageId | Message, payload: ReadableBuffer, timeout: float | None = None
    ) -> None:
        """Like `try_reply`, but waits for room. Raises TimedOut."""
        wait, waits = 0.0, self._slices_for_room(timeout)
        while not _native.reply(self._live, request, payload, wait):
            wait = room_wait(timeout, self._share_wait(Interest.ROOM, next(waits)))

    def receive(self, timeout: float | None = None, *, track: Track | None = None) -> Message:
        """Waits for a message, which must then be settled, as by `with message:`.

        Raises TimedOut, Unsettled, or Empty when drained after `stop_receiving`.
        """
        receiver, waits = self._receiver(), None
        # Nothing is called once it has a message: a signal handler might raise, and drop it.
        while (message := _native.receive_now[self._live, receiver, track]) is None:
            waits = waits or slices(timeout, NO_MESSAGE_IN_TIME, native_slice())
            if wait := self._share_wait(ARRIVALS[track], next(waits)):
                _native.wait_for_message(self._live, track, wait)
        return message

    def _slices_for_room(self, timeout: float | None) -> Iterator[float]:
        """It costs nothing until the first is needed."""
        yield from self._room_slices(timeout, native_slice(ROOM_SLICE))

    def _poll(self, interest: int, seconds: float) -> None:
        try:
            with self._waiters.adding(interest) as interests:
                wait_readable(_native.worker_fd(self._handle, self._fd, interests), seconds)
        finally:
            if interest != self._interest and self._live is not None and not self._waiters.union():
                self.fileno()

    def _share_wait(self, interest: int, seconds: float) -> float:
        """Returns how much of the wait is left to a native call."""
        if interest == 0:
            pause(seconds)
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
        return Messages(self, None)

    def messages(self, track: Track) -> Iterator[Message]:
        """The same for one track, so that each can have a thread of its own."""
        return Messages(self, track)

    def flush(self, timeout: float | None = None) -> None:
        """Waits until all that was sent has an outcome.

        Raises TimedOut, Undelivered or OutcomesUnread.
        """
        try:
            self._run(self._flushing(timeout, native_slice()))
        except Undelivered as error:
            self._raised_failure = error.args[0]
            raise

    def wait_for_outcome(self, id: MessageId, timeout: float | None = None) -> Fate:
        """Waits for the fate of one message of this incarnation, also during and after `close`.

        It takes nothing from `outcomes`, which must still be read. A message that is older than
        the last 1,024 failed ranges may be called UNKNOWN. Raises TimedOut or OutcomesUnread.
        """
        polls = shares_its_thread()
        wait, waits = 0.0, slices(
            timeout, NO_OUTCOME_IN_TIME, POLL_SLICE if polls else native_slice()
        )
        while (fate := _native.wait_for_outcome(self._handle, id, wait)) is None:
            wait = self._share_wait(0 if polls else Interest.OUTCOMES, next(waits))
        return fate

    def leave_group(self, timeout: float | None = 10) -> None:
        """Gives its keys to the rest of its group, until it starts again. Raises NoAgent."""
        # The worker shows life only during an attempt.
        open_patiently(lambda: _native.leave_group(self._live), timeout, longest_rest=SLICE)

    def close(self, timeout: float | None = 10) -> None:
        """Flushes, and ends the incarnation even if that raises, or it raises Unsettled.

        While another's `close` is under way, it waits for that and raises the same. After it, it
        does nothing.
        """
        self._run(self._closing(timeout))

    def _can_wait_for(self, closure: Closure) -> bool:
        """Not from a signal handler that has interrupted it, or stands in its greenlet's way."""
        return closure.thread != threading.get_native_id() or (
            shares_its_thread() and closure.handler is not current_handler()
        )

    def resume(self, timeout: float | None = None) -> State:
        """This worker's state to go on from, whose stamp is not `known` if there is none.

        It waits until no saved version can be later, and no earlier incarnation can save again,
        even one that still runs. Raises TimedOut.
        """
        (state,) = Snapshot(self, _native.begin_resume(self._handle), timeout)
        return state

    def open_log(self, timeout: float | None = None, *, replaces: Stamp | None = None) -> StateLog:
        """`resume`, for state that is kept as a log. An incarnation opens it once.

        Raises TimedOut, or Incompatible if the state was published. Given that version's stamp as
        `replaces`, the log is empty, and its first commit replaces the version.
        """
        return StateLog(
            self, _native.open_log(self._live, *(replaces or (0, 0))), timeout
        )._opened()

    def wait_for_copies(self, version: Stamp, timeout: float | None = None) -> None:
        """Waits until three disks have that version, or all of a smaller fleet. Raises TimedOut."""
        polls = shares_its_thread()
        deadline, longest = Deadline(timeout), 0 if polls else native_slice()
        while not self._is_saved_within(deadline.slice(longest), version, deadline):
            if polls:
                pause(deadline.slice(POLL_SLICE))

    def fileno(self, interest: Interest | None = None) -> int:
        """A level-triggered descriptor for `select`, readable for the interest last given."""
        if interest is not None:
            self._interest = interest
        return _native.worker_fd(self._live, self._fd, self._interest)

    def __exit__(self, error_type: type[BaseException] | None, *error: object) -> None:
        if error_type is None:
            self._run(self._leaving())
        else:
            self.abandon()


class Messages:
    """Not a generator, which an error such as Unsettled would end for good."""

    def __init__(self, worker: Worker, track: Track | None) -> None:
        self._track = track
        self._worker = worker

    def __iter__(self) -> Messages:
        return self

    def __next__(self) -> Message:
        try:
            return self._worker.receive(track=self._track)
        except (Closed, Empty):
            raise StopIteration from None
