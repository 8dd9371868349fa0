"""A named member of the fleet that sends and receives messages."""

from __future__ import annotations

import os
from collections.abc import Callable, Iterator
from typing import TYPE_CHECKING

from . import _native
from ._errors import Closed, Empty, NoRoom, TimedOut
from ._native import Message
from ._queries import Path, Queries
from ._values import Confirm, Interest, MessageId, Outcome, Stamp, Stats
from ._waiting import SLICE, Deadline, in_background, slices, wait_readable

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer

NO_ROOM_IN_TIME = "the channel had no room in time"
NO_MESSAGE_IN_TIME = "no message came in time"
UNFLUSHED = "some messages had no outcome in time"


class BaseWorker(Queries):
    """The calls that never wait, which Worker and AsyncWorker share."""

    id: int
    incarnation: int

    # The handle again, until closing begins. A native close runs without the GIL and ends the last
    # payload's life, so no receive may start once one is under way.
    _live: object = None
    _interest: int = Interest.MESSAGES

    def _open(self, fleet: Path, name: str, confirm: Confirm, timeout: float | None) -> None:
        manual = Confirm(confirm) is Confirm.MANUAL
        self._handle = _native.open_worker(os.fsencode(fleet), os.fsencode(name), manual, timeout)
        self._live = self._handle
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

    def try_send(self, peer: int, payload: ReadableBuffer) -> MessageId:
        """Copies the payload and accepts the message, or raises the refusal, such as NoRoom."""
        sent = _native.try_send(self._live, peer, payload)
        if sent is None:
            raise NoRoom("the channel has used its share of the send buffer")
        return sent

    def try_receive(self) -> Message | None:
        """The next message, or None if there is none."""
        return _native.try_receive(self._live)

    def confirm(self, id: MessageId) -> None:
        """Says that this message, and its channel's earlier ones, have been handled."""
        if isinstance(id, Message):
            raise TypeError("expected a message's id, not the message: use message.id")
        _native.confirm(self._live, *id)

    def tick(self) -> Stamp:
        """Records a local event, which is always a new one."""
        return _native.tick(self._live)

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

    def _flush(self, timeout: float | None) -> None:
        deadline = Deadline(timeout)
        wait = SLICE
        sent = self.stats().sent
        while not _native.flush(self._live, min(wait, deadline.left())):
            if deadline.left() <= 0:
                raise TimedOut(UNFLUSHED)
            # Each slice also waits for whatever others have sent since the last began. Only a
            # longer one can get ahead of them.
            sent_before, sent = sent, self.stats().sent
            if sent != sent_before:
                wait *= 2

    def _begin_close(self, timeout: float | None) -> Callable[[], None]:
        """Refuses further calls at once, and returns the part of closing that waits."""
        was_open = self._live is not None
        Deadline(timeout)  # Refuses a bad timeout while the worker is still whole.
        self._live = None

        def finish() -> None:
            if was_open and not _native.close(self._handle, timeout):
                raise TimedOut(UNFLUSHED)

        return finish


class Worker(BaseWorker):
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
    ) -> None:
        in_background(lambda: self._open(fleet, name, confirm, timeout)).result()

    def send(self, peer: int, payload: ReadableBuffer, timeout: float | None = None) -> MessageId:
        """Like `try_send`, but waits for room. Raises TimedOut."""
        sent = _native.try_send(self._live, peer, payload)
        if sent is None:
            waits = slices(timeout, NO_ROOM_IN_TIME)
            while sent is None:
                sent = _native.send(self._live, peer, payload, next(waits))
        return sent

    def receive(self, timeout: float | None = None) -> Message:
        """Waits for a message. Raises TimedOut, or Empty when drained after `stop_receiving`."""
        message = _native.receive_now(self._live)
        return self._wait_for_message(timeout) if message is None else message

    def _wait_for_message(self, timeout: float | None) -> Message:
        # Waiting on the descriptor leaves a message in the queue if a signal handler raises.
        waits = slices(timeout, NO_MESSAGE_IN_TIME)
        descriptor = _native.worker_fd(self._live, Interest.MESSAGES)
        try:
            while True:
                wait_readable(descriptor, next(waits))
                if (message := _native.receive_now(self._live)) is not None:
                    return message
        finally:
            if self._interest != Interest.MESSAGES and self._live is not None:
                self.fileno()

    def __iter__(self) -> Iterator[Message]:
        """The messages, until the worker is closed, or drained after `stop_receiving`."""
        try:
            while True:
                yield self.receive()
        except (Closed, Empty):
            return

    def flush(self, timeout: float | None = None) -> None:
        """Waits until all that was sent has an outcome. Raises TimedOut or Undelivered."""
        self._flush(timeout)

    def close(self, timeout: float | None = 10) -> None:
        """Flushes, and ends the incarnation even if that raises. A second call does nothing."""
        in_background(self._begin_close(timeout)).result()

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
