"""Waits in short slices, so that signal handlers such as Ctrl-C's run, and with no extra thread,
which the interpreter cannot start while it exits."""

import contextlib
import functools
import math
import operator
import select
import sys
import time
from collections.abc import Callable, Iterator
from typing import TypeVar

from ._errors import InvalidArgument, NameInUse, NoAgent, TimedOut

T = TypeVar("T")

SLICE = 0.1
# Another task's send clears the sign of room, so a task that waits for it also looks by itself.
ROOM_SLICE = 0.01
# A killed process keeps its worker's name until the kernel has taken its memory apart.
DYING_TIME = 1.0


class Deadline:
    def __init__(self, timeout: float | None) -> None:
        if timeout is not None and math.isnan(timeout):
            raise InvalidArgument("the timeout is NaN")
        self._end = math.inf if timeout is None else time.monotonic() + timeout

    def left(self) -> float:
        return self._end - time.monotonic()


def left_of(deadline: Deadline | None) -> float | None:
    return None if deadline is None else deadline.left()


def slices(timeout: float | None, failure: str, longest: float = SLICE) -> Iterator[float]:
    """Cuts a timeout into at least one short wait, and then raises TimedOut."""
    deadline = Deadline(timeout)
    while True:
        yield max(0.0, min(longest, deadline.left()))
        if deadline.left() <= 0:
            raise TimedOut(failure)


def wait_readable(descriptor: int, timeout: float) -> None:
    poll = select.poll()
    poll.register(descriptor, select.POLLIN)
    poll.poll(timeout * 1000)


def shares_its_thread() -> bool:
    """Under gevent's patches a native wait would stop every greenlet, but `select` does not."""
    monkey = sys.modules.get("gevent.monkey")
    return monkey is not None and bool(monkey.is_module_patched("select"))


class Waiters(list[int]):
    """The interests of all who wait on one descriptor."""

    @contextlib.contextmanager
    def adding(self, interest: int) -> Iterator[int]:
        """Gives the union of them all."""
        self.append(interest)
        try:
            yield functools.reduce(operator.or_, map(int, self))
        finally:
            self.remove(interest)


def open_patiently(attempt: Callable[[], T], timeout: float | None) -> T:
    """Repeats an attempt that does not wait for the agent."""
    deadline, dying = Deadline(timeout), Deadline(DYING_TIME)
    while True:
        started = time.monotonic()
        try:
            return attempt()
        except (NoAgent, NameInUse) as error:
            if deadline.left() <= 0 or (isinstance(error, NameInUse) and dying.left() <= 0):
                raise
        # Each attempt reads the fleet file, which may be large.
        pause = min(max(0.01, 4 * (time.monotonic() - started)), 1.0)
        time.sleep(max(0.0, min(pause, deadline.left())))
