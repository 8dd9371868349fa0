"""Fetching the state that workers have published."""

from __future__ import annotations

import asyncio
import itertools
import threading
from collections.abc import AsyncIterator, Iterator
from typing import TYPE_CHECKING

from . import _native
from ._errors import Closed, Empty, Incompatible, OutOfReach, TimedOut
from ._values import State, StateObstacle
from ._waiting import SLICE, Deadline, QuickAnswers, pause, shares_its_thread

if TYPE_CHECKING:
    from ._queries import Queries

NO_STATE_IN_TIME = "the keepers had not answered in time"
GIVEN_UP = "an exception has ended this snapshot before it was whole"
# Replies ring no descriptor, so an event loop looks for them this often.
POLL_SLICE = 0.001
STATES = QuickAnswers()


class Snapshot:
    """Each worker's newest state in reach, in the order of arrival. It is not a consistent cut.

    Read it with `for` or `async for`. Either raises TimedOut. A later loop goes on where the last
    one stopped. Once an exception has come out of its reading, every step raises.
    """

    _ended_by: type[BaseException] | None = None

    def __init__(self, queries: Queries, stream: object, timeout: float | None) -> None:
        self._queries = queries
        self._stream = stream
        self._deadline = Deadline(timeout)
        self._reading = threading.Lock()

    def _next(self, wait: float) -> State | None:
        """None if nothing came in that time. Raises Whole at the end."""
        with self._reading:
            if self._stream is not None:
                try:
                    # The stream uses the handle, which this call keeps alive or finds closed.
                    return _native.next_state(self._queries._handle, self._stream, wait)
                except TimedOut:
                    # The library's own sentence says what is in the way.
                    if self._deadline.left() <= 0:
                        raise
                    return None
                except Empty:
                    self._stream = None
        if self._ended_by is None:
            raise Whole
        raise TimedOut(NO_STATE_IN_TIME) if self._ended_by is TimedOut else Closed(GIVEN_UP)

    def _waits(self, longest: float) -> Iterator[float]:
        return map(self._deadline.slice, itertools.repeat(longest))

    def __iter__(self) -> Iterator[State]:
        return States(self)

    def __aiter__(self) -> AsyncIterator[State]:
        return AsyncStates(self)


class Whole(Exception):
    """Each worker has had its turn."""


class States:
    """Not a generator, which any exception would end for good, as if the snapshot were whole.

    An exception may have dropped a state, and its traceback would keep the agent at work. So it
    gives the stream up, with no call that a second signal could end first.
    """

    def __init__(self, snapshot: Snapshot) -> None:
        self._snapshot = snapshot
        self._polls = shares_its_thread()
        self._waits = snapshot._waits(POLL_SLICE if self._polls else SLICE)

    def __iter__(self) -> States:
        return self

    def __next__(self) -> State:
        snapshot, wait = self._snapshot, 0.0
        try:
            while (state := snapshot._next(wait)) is None:
                if self._polls:
                    pause(next(self._waits))
                else:
                    wait = next(self._waits)
        except Whole:
            raise StopIteration from None
        except BaseException as error:
            snapshot._ended_by, snapshot._stream = snapshot._ended_by or error.__class__, None
            raise
        return state


class AsyncStates:
    def __init__(self, snapshot: Snapshot) -> None:
        self._snapshot = snapshot
        self._waits = STATES.hasten(snapshot._waits(POLL_SLICE))

    def __aiter__(self) -> AsyncStates:
        return self

    async def __anext__(self) -> State:
        snapshot = self._snapshot
        try:
            while (state := snapshot._next(0)) is None:
                await asyncio.sleep(next(self._waits))
        except Whole:
            raise StopAsyncIteration from None
        except BaseException as error:
            snapshot._ended_by, snapshot._stream = snapshot._ended_by or error.__class__, None
            raise
        return state


def require_version(state: State) -> State:
    """What `fetch` makes of its subject's entry."""
    if state.stamp.known:
        return state
    if state.obstacle == StateObstacle.KEPT_AS_LOG:
        raise Incompatible("that worker keeps its state in a log")
    if state.out_of_reach:
        raise OutOfReach("the machines that keep that state are out of reach")
    raise Empty("no published state is known")
