"""State of any size, as a log of records that the agents keep.

No native call here waits or gives up the GIL, so any thread, task or greenlet may make one.
"""

from __future__ import annotations

import asyncio
from collections.abc import AsyncIterator, Callable, Iterator
from typing import TYPE_CHECKING, Self, TypeVar

from . import _native
from ._errors import TimedOut
from ._lines import GreenTicket, Lines, Ticket
from ._values import Stamp
from ._waiting import Deadline, pause, shares_its_thread, turns

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer

    from ._queries import Queries

T = TypeVar("T")

# The agent's answers ring no descriptor. Most come within a millisecond.
FIRST_REST = 0.0001
LONGEST_REST = 0.02
NO_TURN_IN_TIME = "the deadline passed while earlier appends waited for room"


class Patience:
    """The rests between the attempts of one call."""

    def __init__(self, timeout: float | None) -> None:
        self._deadline = Deadline(timeout)
        self._rest = FIRST_REST

    def rest(self) -> float | None:
        """None once the deadline has passed."""
        if self._deadline.left() <= 0:
            return None
        self._rest = min(self._rest * 1.25, LONGEST_REST)
        return self._deadline.slice(self._rest)


def wait(attempt: Callable[[], T], timeout: float | None) -> T:
    """At the deadline it raises the library's TimedOut, which says what is in the way."""
    patience = Patience(timeout)
    while True:
        try:
            return attempt()
        except TimedOut:
            if (rest := patience.rest()) is None:
                raise
        pause(rest)


async def wait_in_task(attempt: Callable[[], T], timeout: float | None) -> T:
    patience = Patience(timeout)
    while True:
        try:
            return attempt()
        except TimedOut:
            if (rest := patience.rest()) is None:
                raise
        await asyncio.sleep(rest)


class LogStream:
    """The records of one commit, oldest first. Read it with `for` or `async for`.

    They are a whole state only once a loop has ended by itself. Each wait may take the timeout that
    opened it, and then raises TimedOut. After any exception, it goes on with the next record or
    raises again.
    """

    stamp: Stamp
    """Of that commit. Not `known` if the worker has no saved state."""

    def __init__(self, owner: Queries, log: object, timeout: float | None) -> None:
        self._owner = owner
        self._log = log
        self._timeout = timeout
        self._turn_is_over = turns()

    def _find(self) -> Self:
        self.stamp = _native.log_stamp(self._owner._handle, self._log)
        return self

    def _opened(self) -> Self:
        try:
            return wait(self._find, self._timeout)
        except BaseException:
            self.close()  # The traceback would keep its place among the handle's open logs.
            raise

    async def _opened_in_task(self) -> Self:
        try:
            return await wait_in_task(self._find, self._timeout)
        except BaseException:
            self.close()
            raise

    def __iter__(self) -> Iterator[bytes]:
        return Records(self)

    def __aiter__(self) -> AsyncIterator[bytes]:
        return AsyncRecords(self)

    def close(self) -> None:
        """A worker or an observer has at most eight open. Dropping it does the same."""
        self._log = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *error: object) -> None:
        self.close()


class Records:
    """Not a generator, which any exception would end for good, as if the log were over.

    Nothing is called once a step has its record: a signal handler might raise, and drop it.
    """

    def __init__(self, stream: LogStream) -> None:
        self._stream = stream

    def __iter__(self) -> Records:
        return self

    def __next__(self) -> bytes:
        stream, patience = self._stream, None
        while True:
            try:
                record = _native.next_record[stream._owner._handle, stream._log]
            except TimedOut:
                patience = patience or Patience(stream._timeout)
                if (rest := patience.rest()) is None:
                    raise
            else:
                if record is None:
                    raise StopIteration
                return record
            pause(rest)


class AsyncRecords:
    def __init__(self, stream: LogStream) -> None:
        self._stream = stream

    def __aiter__(self) -> AsyncRecords:
        return self

    async def __anext__(self) -> bytes:
        stream, patience = self._stream, None
        if next(stream._turn_is_over):
            await asyncio.sleep(0)
        while True:
            try:
                record = _native.next_record[stream._owner._handle, stream._log]
            except TimedOut:
                patience = patience or Patience(stream._timeout)
                if (rest := patience.rest()) is None:
                    raise
            else:
                if record is None:
                    raise StopAsyncIteration
                return record
            await asyncio.sleep(rest)


class BaseStateLog(LogStream):
    def __init__(self, owner: Queries, log: object, timeout: float | None) -> None:
        super().__init__(owner, log, timeout)
        # A row's later record must not pass an earlier one that waits for room.
        self._lines = Lines()

    def _append_now(self, record: ReadableBuffer) -> None:
        _native.append_record(self._owner._handle, self._log, record)

    def commit(self) -> Stamp:
        """Makes all that has been appended one version, for `wait_for_copies`. It never waits."""
        return _native.commit_log(self._owner._handle, self._log)

    @property
    def wants_rewrite(self) -> bool:
        """Whether the log has doubled since it was opened or rewritten, or is near a limit."""
        return _native.wants_rewrite(self._log)

    def begin_rewrite(self) -> None:
        """Append the whole state again after this. Other appends and commits may come between."""
        _native.begin_rewrite(self._owner._handle, self._log)

    def end_rewrite(self) -> None:
        """The next commit drops every record from before the last `begin_rewrite`."""
        _native.end_rewrite(self._owner._handle, self._log)


class StateLog(BaseStateLog):
    """A worker's own log. It reads as the commit that it goes on from.

    Once a write has raised Io, open the worker again, and go on from what was saved.
    """

    def append(self, record: ReadableBuffer, timeout: float | None = None) -> None:
        """Waits for room if the disk is behind. Raises TooLarge or TimedOut.

        Greenlets' appends keep the order in which they began. Threads must order their own.
        """
        if not self._lines:
            try:
                return _native.append_record(self._owner._handle, self._log, record)
            except TimedOut:
                pass
        if not shares_its_thread():
            return wait(lambda: self._append_now(record), timeout)
        deadline = Deadline(timeout)
        with GreenTicket(self._lines, ["room"]) as ticket:
            ticket.await_lead(deadline.left())
            if not ticket.leads_any():
                raise TimedOut(NO_TURN_IN_TIME)
            wait(lambda: self._append_now(record), deadline.left())


class AsyncStateLog(BaseStateLog):
    """`StateLog`, for an `AsyncWorker`."""

    async def append(self, record: ReadableBuffer, timeout: float | None = None) -> None:
        """Waits for room if the disk is behind. Raises TooLarge or TimedOut.

        Appends that overlap keep the order in which they began. A cancelled one appends nothing.
        """
        if not self._lines:
            try:
                return _native.append_record(self._owner._handle, self._log, record)
            except TimedOut:
                pass
        deadline = Deadline(timeout)
        with Ticket(self._lines, ["room"]) as ticket:
            while not ticket.leads_any():
                if deadline.left() <= 0:
                    raise TimedOut(NO_TURN_IN_TIME)
                await ticket.moves_up(deadline.left())
            await wait_in_task(lambda: self._append_now(record), deadline.left())
