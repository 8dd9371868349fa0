"""The questions that workers and observers can ask."""

import os
from collections.abc import AsyncIterator, Iterable, Iterator
from typing import TypeVar, overload

from . import _native
from ._errors import Closed, Forked
from ._log import LogStream
from ._readable import Readable
from ._snapshot import Snapshot, require_version
from ._values import (
    Change,
    Claim,
    Coverage,
    Doubt,
    ExactFreshest,
    Freshest,
    Health,
    KnownBy,
    Member,
    Owners,
    Presence,
    Silence,
    Silent,
    Stamp,
    State,
    Status,
)
from ._waiting import Deadline, open_patiently, pause, slices, wait_readable, yielding

Path = str | os.PathLike[str]
Self = TypeVar("Self")
LONGEST_FIRST_WAIT = 2.0


class Handle:
    """Owns a native handle, which is destroyed when its last reference goes.

    So the handle is only ever passed straight to a native call: a local variable, which a traceback
    can keep alive, would leave a closed worker's name in use.
    """

    _handle: object = None

    def __enter__(self: Self) -> Self:
        return self


class Watch(Handle):
    """A stream of changes in the workers' lives, from the moment it was made.

    Read it with `next`, `for` or `async for`.
    """

    def __init__(self, queries: "Queries") -> None:
        self._handle = _native.open_watch(queries._handle)
        self._fd = _native.new_descriptor()
        self._readable = Readable()

    def try_next(self) -> Change | None:
        """The next change, or None if the reader has caught up."""
        return _native.try_next(self._handle)

    def next(self, timeout: float | None = None) -> Change:
        """Waits for the next change. Raises TimedOut."""
        waits = slices(timeout, "nothing changed in time")
        while (change := self.try_next()) is None:
            wait_readable(self._descriptor(), next(waits))
        return change

    def fileno(self) -> int:
        """Readable after a change. Call `try_next` until it returns None."""
        return _native.watch_fd(self._handle, self._fd)

    def _descriptor(self, interest: int = 0) -> int:
        if (descriptor := self.fileno()) < 0:
            raise Forked("this watch belongs to the parent process")
        return descriptor

    def close(self) -> None:
        self._readable.wake()
        self._handle = None

    def __exit__(self, *error: object) -> None:
        self.close()

    def __iter__(self) -> Iterator[Change]:
        """The changes, until the watch is closed."""
        try:
            while True:
                yield self.next()
        except Closed:
            return

    async def __aiter__(self) -> AsyncIterator[Change]:
        while self._handle is not None:
            if (change := self.try_next()) is None:
                await self._readable.wait(self._descriptor, 0, None)
            else:
                yield change


class Queries(Handle):
    """Answers never overstate, but may lag. Only snapshots and `freshest_exact` wait."""

    @overload
    def knows(self, q: int, /) -> Stamp:
        ...

    @overload
    def knows(self, p: int, q: int, /) -> Claim:
        ...

    def knows(self, first: int, second: int | None = None, /) -> Stamp | Claim:
        """`knows(q)` is q's newest event that I know of; `knows(p, q)`, that I know p knows of."""
        if second is None:
            return _native.knows(self._handle, first)
        return _native.knows_that(self._handle, first, second)

    def freshest(
        self,
        q: int,
        *,
        exclude: Iterable[int] = (),
        previous_incarnation: bool = False,
        incarnation: int = 0,
    ) -> Freshest:
        """Who holds the newest knowledge of q, and who read its last message."""
        return _native.freshest(self._handle, q, exclude, previous_incarnation, incarnation)

    def freshest_all(
        self, *, exclude: Iterable[int] = (), previous_incarnation: bool = False
    ) -> list[Freshest]:
        """`freshest` for every worker, in order of id."""
        return _native.freshest_all(self._handle, exclude, previous_incarnation)

    def freshest_exact(
        self,
        q: int,
        timeout: float = 5.0,
        *,
        exclude: Iterable[int] = (),
        previous_incarnation: bool = False,
        incarnation: int = 0,
    ) -> ExactFreshest:
        """`freshest` after asking every machine. It blocks, usually for one round trip, so call it
        through `asyncio.to_thread` in a coroutine."""
        return yielding(
            lambda: _native.freshest_exact(
                self._handle, q, exclude, previous_incarnation, incarnation, float(timeout)
            )
        )

    def silent(self, threshold: float, kind: Silence = Silence.LIFE) -> Silent:
        """The workers that have been silent for at least `threshold` seconds."""
        return _native.silent(self._handle, float(threshold), Silence(kind) is Silence.STATE)

    def presence(self, q: int) -> Presence:
        """What is known of one worker's life, whether or not it is silent."""
        return _native.presence(self._handle, q)

    def watch(self) -> Watch:
        """The changes in the workers' lives from now on."""
        return Watch(self)

    def known_by(self, group: Iterable[int], q: int) -> KnownBy:
        """The least that any of the group knows of q, and who lags."""
        return _native.known_by(self._handle, group, q)

    def snapshot(
        self,
        timeout: float | None = None,
        *,
        workers: Iterable[int] | None = None,
        incarnation: int = 0,
        with_bytes: bool = True,
    ) -> Snapshot:
        """The newest published state in reach of these workers, or else of all.

        Without bytes, it gives only each version's stamp, size and machines.
        """
        ids = None if workers is None else list(workers)
        if ids == []:  # To the native call, that means all of them.
            return Snapshot(self, None, timeout)
        stream = _native.open_snapshot(self._handle, ids or (), incarnation, with_bytes)
        return Snapshot(self, stream, timeout)

    def members(self, group: str | None = None) -> list[Member]:
        """The workers that are not retired, or those of one group, in order of id."""
        if group is None:
            return _native.members(self._handle)
        return _native.group_members(self._handle, os.fsencode(group))

    def owners(self, group: str, key: str | bytes, count: int = 1) -> Owners:
        """The members of the group that own a key. Text counts as UTF-8. Raises Empty."""
        encoded = key.encode() if isinstance(key, str) else key
        return _native.owners(self._handle, os.fsencode(group), encoded, count)

    def find(self, name: str) -> int:
        """The id of the worker with this name. Raises UnknownWorker."""
        return _native.find(self._handle, os.fsencode(name))

    def coverage(self) -> Coverage:
        """How much of the fleet is in view."""
        return _native.coverage(self._handle)

    def health(self) -> Health:
        """The fleet's backlogs, crash loops and latest incidents."""
        return _native.health(self._handle)

    def status(self) -> Status:
        """The state of this machine's agent."""
        return _native.status(self._handle)


class BlockingQueries(Queries):
    def fetch(self, q: int, timeout: float | None = None, *, incarnation: int = 0) -> State:
        """The newest state of q in reach, or the last of that incarnation.

        Raises Empty if no saved version exists, Incompatible for a log, OutOfReach or TimedOut.
        """
        (state,) = self.snapshot(timeout, workers=[q], incarnation=incarnation)
        return require_version(state)

    def read_log(self, q: int, timeout: float | None = None, *, incarnation: int = 0) -> LogStream:
        """The newest commit of q's log, or the last of that incarnation, once that is sure.

        Raises TimedOut, or Incompatible if that state was published.
        """
        return LogStream(self, _native.read_log(self._handle, q, incarnation), timeout)._opened()


class Observer(BlockingQueries):
    """The queries alone, read from `machine`'s agent or the first that runs on this host."""

    def __init__(self, fleet: Path, machine: str = "", *, timeout: float | None = 10) -> None:
        names = os.fsencode(fleet), os.fsencode(machine)
        deadline = Deadline(timeout)
        self._handle = open_patiently(lambda: _native.open_observer(*names), timeout)
        # A large fleet's machines learn of holders only once somebody asks.
        deadline, rest = Deadline(deadline.slice(LONGEST_FIRST_WAIT)), 0.01
        while deadline.left() > 0 and any(
            one.coverage.doubt is Doubt.AWAITED for one in self.freshest_all()
        ):
            pause(deadline.slice(rest))
            rest *= 1.5

    def close(self) -> None:
        self._handle = None

    def __exit__(self, *error: object) -> None:
        self.close()
