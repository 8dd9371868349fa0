"""Who is calling, and whether the work that followed an earlier call has ended well.

A thread keeps no record of how its work ended, and a pool hides it. But a frame that has ended
still stands at its last instruction. So the frames of a call are kept while the program has
something of that call in hand, and count as returned only if they stand at a return.
"""

from __future__ import annotations

import asyncio
import gc
import sys
import threading
from collections.abc import Iterable
from inspect import CO_ASYNC_GENERATOR, CO_COROUTINE, CO_GENERATOR, CO_VARARGS
from itertools import pairwise
from types import FrameType
from typing import Any, TypeAlias

import opcode

# A thread, a greenlet or an asyncio task.
Handler: TypeAlias = Any

# A return that a later Python calls something else is taken for an exception, which is safe.
_RETURNS = {opcode.opmap.get(name) for name in ("RETURN_VALUE", "RETURN_CONST")}
# What these catch, as a pool does for a job, the program has not dealt with.
_RUNNERS = sys.stdlib_module_names | {"gevent"}


def current_thread() -> Handler:
    if (greenlets := sys.modules.get("greenlet")) is not None:
        if (greenlet := greenlets.getcurrent()).parent is not None:
            return greenlet
    return threading.current_thread()


def current_task() -> Handler:
    try:
        return asyncio.current_task() or current_thread()
    except RuntimeError:  # No loop is running.
        return current_thread()


def _is_task(handler: Handler) -> bool:
    """Not every task is of the class `asyncio.Task`."""
    return asyncio.isfuture(handler)


def is_running(handler: Handler) -> bool:
    if _is_task(handler):
        return not handler.done()
    if not hasattr(handler, "is_alive"):  # gevent replaces the class `Thread`.
        return not handler.dead
    # Before Python 3.13, an interrupted `join` makes `is_alive` false of a thread that runs on.
    return bool(handler.is_alive()) or (
        handler is not threading.main_thread() and handler in threading.enumerate()
    )


def _has_returned(frame: FrameType) -> bool:
    return frame.f_code.co_code[frame.f_lasti] in _RETURNS


def _is_runner(frame: FrameType) -> bool:
    return str(frame.f_globals.get("__name__")).partition(".")[0] in _RUNNERS


def _arguments(frame: FrameType) -> list[object] | None:
    """Those that are positional, or None if the function has deleted one."""
    code, values = frame.f_code, frame.f_locals
    names = list(code.co_varnames[: code.co_argcount])
    if code.co_flags & CO_VARARGS:
        names.append(code.co_varnames[code.co_argcount + code.co_kwonlyargcount])
    if not all(name in values for name in names):
        return None
    found = [values[name] for name in names]
    return found + [item for value in found[-1:] if type(value) is tuple for item in value]


def _has_signal_handler(frames: Iterable[FrameType], thorough: bool) -> bool:
    """A signal handler is given the frame that it interrupts, which is also its caller's.

    It may have dropped that argument. CPython itself still holds it, but to find that takes a walk
    of the heap, which is made only if asked for or if an argument is missing.
    """
    callers = []
    for frame in frames:
        if (caller := frame.f_back) is not None:
            callers.append(caller)
            arguments = _arguments(frame)
            thorough |= arguments is None
            if any(argument is caller for argument in arguments or ()):
                return True
    return (thorough and bool(callers)) and any(
        type(holder) is tuple and len(holder) == 2 and type(holder[0]) is int
        for holder in gc.get_referrers(*callers)
    )


class Place:
    """Where the program has made a call: by which handler, and from within which functions."""

    __slots__ = ("handler", "frame", "frames", "escapes")

    def __init__(self, frame: FrameType | None) -> None:
        # The caller's, if any later call from it is sure to have the same place.
        self.frame: FrameType | None = frame
        # The innermost first. A generator only passes on what it gets, and is ended by an
        # exception even when its reader is simply done.
        self.frames: list[FrameType] = []
        # The classes of the exceptions that have left a loop over the worker since.
        self.escapes: list[type[BaseException]] = []
        in_coroutines = 0
        while frame is not None:
            flags = frame.f_code.co_flags
            if not flags & (CO_GENERATOR | CO_ASYNC_GENERATOR):
                self.frames.append(frame)
            elif frame is self.frame:
                self.frame = None
            if flags & CO_COROUTINE:
                in_coroutines = len(self.frames)
            frame = frame.f_back
        self.handler = current_task() if in_coroutines else current_thread()
        if in_coroutines and _is_task(self.handler):
            del self.frames[in_coroutines:]  # The rest are the event loop's.

    def _is_cancelled(self) -> bool:
        """Also if the task has caught that, or is yet to notice."""
        task = self.handler
        return _is_task(task) and bool(task.cancelled() or task.cancelling())

    def _raised(self, now: Place) -> list[bool]:
        """For each frame, whether it has ended by an exception. `now` is the same handler's."""
        running = set(now.frames)
        return [frame not in running and not _has_returned(frame) for frame in self.frames]

    def has_returned(self) -> bool:
        """For a handler that has ended: whether it did so with no exception on its way."""
        return not (self.escapes or self._is_cancelled()) and all(map(_has_returned, self.frames))

    def is_interrupted_by(self, now: Place, thorough: bool = False) -> bool:
        """Whether `now` is in a signal handler that has begun since."""
        if [one.f_code for one in now.frames] == [one.f_code for one in self.frames]:
            return False
        older = set(self.frames)
        return _has_signal_handler((one for one in now.frames if one not in older), thorough)

    def is_given_up_at(self, now: Place) -> bool:
        """Whether an exception has ended the work, and the program has not caught it itself."""
        raised = self._raised(now)
        return any(raised[-1:]) or any(
            inner and not outer and _is_runner(frame)
            for (inner, outer), frame in zip(pairwise(raised), self.frames[1:])
        )

    def was_cut_short(self) -> bool:
        """By Ctrl-C, an exit or a cancellation, which unlike an error say nothing of the work."""
        return not all(issubclass(escape, Exception) for escape in self.escapes)

    def is_finished_at(self, now: Place) -> bool:
        """Whether the handler has got from here to `now` with no exception and no signal."""
        return not (
            self.escapes
            or self._is_cancelled()
            or any(self._raised(now))
            or self.is_interrupted_by(now, thorough=True)
        )
