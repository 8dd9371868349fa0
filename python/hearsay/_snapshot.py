"""Fetching the state that workers have published."""

from __future__ import annotations

import asyncio
import threading
from collections.abc import AsyncIterator, Iterable, Iterator
from contextlib import contextmanager
from typing import TYPE_CHECKING

from . import _native
from ._errors import Closed, Empty, Error, Incompatible, OutOfReach, TimedOut
from ._values import State, StateObstacle
from ._waiting import SLICE, Deadline, QuickAnswers, pause, shares_its_thread, slices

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
    one stopped, or raises if an exception came out of that one's reading.
    """

    _ending: tuple[type[Error], str] = Empty, "each worker has had its turn"

    def __init__(
        self,
        queries: Queries,
        workers: Iterable[int] | None,
        incarnation: int,
        timeout: float | None,
        with_bytes: bool = True,
    ) -> None:
        self._queries = queries
        self._deadline = Deadline(timeout)
        self._reading = threading.Lock()
        ids = None if workers is None else list(workers)
        # To the native call, no ids means all of them.
        self._stream = (
            None
            if ids == []
            else _native.open_snapshot(queries._handle, ids or (), incarnation, with_bytes)
        )

    def _next(self, wait: float) -> State | None:
        """None if nothing came in that time. Raises Empty at the end."""
        if self._stream is None:
            raise self._ending[0](self._ending[1])
        with self._reading:
            # The stream uses the handle, which this call keeps alive or finds closed.
            return _native.next_state(self._queries._handle, self._stream, wait)

    def _waits(self, longest: float) -> Iterator[float]:
        return slices(self._deadline.left(), NO_STATE_IN_TIME, longest)

    @contextmanager
    def _loop(self) -> Iterator[None]:
        """An exception gives the stream up, since its traceback would keep the agent at work."""
        try:
            yield
        except Empty:
            self._stream = None
        except GeneratorExit:
            raise
        except BaseException as error:
            if self._stream is not None:
                is_late = isinstance(error, TimedOut)
                self._ending = (TimedOut, NO_STATE_IN_TIME) if is_late else (Closed, GIVEN_UP)
                self._stream = None
            raise

    def __iter__(self) -> Iterator[State]:
        polls = shares_its_thread()
        waits = self._waits(POLL_SLICE if polls else SLICE)
        wait = 0.0
        with self._loop():
            while True:
                if (state := self._next(wait)) is not None:
                    wait = 0.0
                    yield state
                elif polls:
                    pause(next(waits))
                else:
                    wait = next(waits)

    async def __aiter__(self) -> AsyncIterator[State]:
        waits = STATES.hasten(self._waits(POLL_SLICE))
        with self._loop():
            while True:
                if (state := self._next(0)) is None:
                    await asyncio.sleep(next(waits))
                else:
                    yield state


def refuse_log(state: State) -> None:
    if state.obstacle == StateObstacle.KEPT_AS_LOG:
        raise Incompatible("that worker keeps its state in a log")


def require_version(state: State) -> State:
    """What `fetch` makes of its subject's entry."""
    if state.stamp.known:
        return state
    refuse_log(state)
    if state.out_of_reach:
        raise OutOfReach("the machines that keep that state are out of reach")
    raise Empty("no published state is known")
