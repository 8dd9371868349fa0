"""Waits in short slices, so that signal handlers such as Ctrl-C's run, and with no extra thread,
which the interpreter cannot start while it exits."""

import contextlib
import functools
import gc
import itertools
import math
import operator
import select
import sys
import threading
import time
from collections.abc import Callable, Iterator
from types import ModuleType
from typing import Any, TypeVar

from ._errors import InvalidArgument, NameInUse, NoAgent, TimedOut

T = TypeVar("T")

SLICE = 0.1
LONG_SLICE = 60.0
# Another task's send clears the sign of room, so a task that waits for it also looks by itself.
ROOM_SLICE = 0.01
# A killed process keeps its worker's name until the kernel has taken its memory apart.
DYING_TIME = 1.0
# A task whose calls never have to wait still lets other tasks run this often.
CALLS_PER_TURN = 64


class Deadline:
    def __init__(self, timeout: float | None) -> None:
        if timeout is not None and math.isnan(timeout):
            raise InvalidArgument("the timeout is NaN")
        self.end = math.inf if timeout is None else time.monotonic() + timeout

    def left(self) -> float:
        return self.end - time.monotonic()

    def slice(self, longest: float) -> float:
        return max(0.0, min(longest, self.left()))


def left_of(deadline: Deadline | None) -> float | None:
    return None if deadline is None else deadline.left()


def expiry_in(seconds: float | None) -> float | None:
    """A moment of `time.monotonic`, which a pause before the native call cannot put off."""
    return None if seconds is None or seconds == math.inf else Deadline(seconds).end


def room_wait(timeout: float | None, seconds: float = 0) -> float:
    """For one attempt of a send with that timeout. Only one that is above 0 keeps smaller sends
    from taking all the room."""
    return 0 if timeout is not None and timeout <= 0 else max(seconds, 2e-9)


def native_slice(shortest: float = SLICE) -> float:
    """How long a call may wait in the library. Only the main thread runs signal handlers, so any
    other sleeps on. A worker that is being ended shortens its waits."""
    if threading.get_ident() == threading.main_thread().ident or shares_its_thread():
        return shortest
    return LONG_SLICE


def slices(timeout: float | None, failure: str, longest: float = SLICE) -> Iterator[float]:
    """Cuts a timeout into at least one short wait, and then raises TimedOut."""
    deadline = Deadline(timeout)
    while True:
        yield deadline.slice(longest)
        if deadline.left() <= 0:
            raise TimedOut(failure)


def turns(calls_left: int = CALLS_PER_TURN - 1) -> Iterator[bool]:
    """For each call of a task, whether it must first let others run."""
    return itertools.cycle([calls == calls_left for calls in range(CALLS_PER_TURN)])


class QuickAnswers:
    """For a task that must poll. An event loop sleeps for whole milliseconds, which is far more
    than an answer from a near machine takes. So at first it only lets other tasks run. That keeps
    the thread busy, so each time that it was in vain, it is left out for twice as many calls."""

    SECONDS = 0.0008
    MOST_LEFT_OUT = 63

    def __init__(self) -> None:
        self._gap = self._left_out = 0

    def hasten(self, waits: Iterator[float]) -> Iterator[float]:
        if self._left_out < self._gap:
            self._left_out += 1
        else:
            gap, self._gap, self._left_out = self._gap, 0, 0
            quick = Deadline(self.SECONDS)
            while quick.left() > 0:
                yield min(next(waits), 0)
            self._gap = min(2 * gap + 1, self.MOST_LEFT_OUT)
        yield from waits


def _is_in_hub() -> bool:
    """gevent's hub runs most signal handlers, and cannot yield."""
    hub = sys.modules.get("gevent.hub")
    return hub is not None and isinstance(hub.getcurrent(), hub.Hub)


def _blocking(module: ModuleType, name: str) -> Any:
    """One of the functions that gevent patches, but as it was if the caller cannot yield."""
    monkey = sys.modules.get("gevent.monkey")
    if monkey is not None and _is_in_hub():
        return monkey.get_original(module.__name__, name)
    return getattr(module, name)


def shares_its_thread() -> bool:
    """Under gevent's patches a native wait would stop every greenlet, but `select` does not."""
    monkey = sys.modules.get("gevent.monkey")
    return monkey is not None and bool(monkey.is_module_patched("select")) and not _is_in_hub()


def pause(seconds: float) -> None:
    (sys.modules["gevent"].sleep if shares_its_thread() else _blocking(time, "sleep"))(seconds)


def _yield_until_readable(descriptor: int, timeout: float) -> None:
    """gevent's own `poll` ends by throwing a timeout. If Ctrl-C comes just as that is due, it is
    thrown later, into whatever the greenlet does next. A late switch to a waiter does nothing."""
    hubs = sys.modules["gevent.hub"]
    loop, waiter, read = hubs.get_hub().loop, hubs.Waiter(), 1
    with loop.io(descriptor, read) as readable, loop.timer(timeout) as timer:
        readable.start(waiter.switch, None)
        timer.start(waiter.switch, None, update=True)
        waiter.get()


def wait_readable(descriptor: int, timeout: float) -> None:
    if shares_its_thread():
        return _yield_until_readable(descriptor, timeout)
    poll = _blocking(select, "poll")()
    poll.register(descriptor, select.POLLIN)
    poll.poll(timeout * 1000)


class Interests:
    """Those of all who wait on one descriptor."""

    def __init__(self) -> None:
        self._waiters: dict[int, set[object]] = {}

    def union(self) -> int:
        held = [interest for interest, waiters in list(self._waiters.items()) if waiters]
        return functools.reduce(operator.or_, held, 0)

    @contextlib.contextmanager
    def adding(self, interest: int) -> Iterator[int]:
        """Gives the union of them all."""
        waiters, waiter = self._waiters.setdefault(int(interest), set()), object()
        try:
            waiters.add(waiter)
            yield self.union()
        finally:
            waiters.discard(waiter)


def yielding(call: Callable[[], T]) -> T:
    """Makes a native call that may wait, and lets other greenlets run meanwhile."""
    if not shares_its_thread() or not threading.main_thread().is_alive():
        return call()

    results: list[T | Exception] = []

    def run() -> None:
        try:
            results.append(call())
        except Exception as error:
            results.append(error)

    # A call goes on if its greenlet gives up, so it must not hold a thread of the hub's small pool.
    sys.modules["gevent.monkey"].get_original("_thread", "start_new_thread")(run, ())
    while not results:
        pause(0.001)
    result = results.pop()
    if isinstance(result, Exception):
        raise result
    return result


def open_patiently(attempt: Callable[[], T], timeout: float | None, longest_rest: float = 1) -> T:
    """Repeats an attempt that does not wait for the agent."""
    deadline, dying = Deadline(timeout), Deadline(None)
    has_collected = False
    while True:
        started = time.monotonic()
        try:
            return yielding(attempt)
        except (NoAgent, NameInUse) as error:
            if isinstance(error, NameInUse) and not has_collected:
                # A worker that was dropped may be in a cycle of references, as with a traceback.
                has_collected, dying = True, Deadline(DYING_TIME)
                gc.collect()
                continue
            if deadline.left() <= 0 or (isinstance(error, NameInUse) and dying.left() <= 0):
                raise
        # Each attempt reads the fleet file, which may be large.
        rest = min(max(0.01, 4 * (time.monotonic() - started)), longest_rest)
        pause(max(0.0, min(rest, deadline.left())))
