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

from ._catching import Stand, has_plain_way, may_have_caught
from ._flow import has_returned, has_yielded, is_on_its_way

# A thread, a greenlet or an asyncio task; an event loop, for its callbacks; or the frame of an
# async generator whose steps run in tasks of their own.
Handler: TypeAlias = Any

_GENERATORS = CO_GENERATOR | CO_ASYNC_GENERATOR
# What these catch, as a pool does for a job, the program has not dealt with.
_RUNNERS = sys.stdlib_module_names - {"contextlib"} | {"gevent"}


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
    if isinstance(handler, FrameType):
        return has_yielded(handler)
    if isinstance(handler, asyncio.AbstractEventLoop):  # A callback is never left half way.
        return handler.is_running() and asyncio._get_running_loop() is not handler
    if not hasattr(handler, "is_alive"):  # gevent replaces the class `Thread`.
        return not handler.dead
    # Before Python 3.13, an interrupted `join` makes `is_alive` false of a thread that runs on.
    return bool(handler.is_alive()) or (
        handler is not threading.main_thread() and handler in threading.enumerate()
    )


def _has_ended_well(frame: FrameType) -> bool:
    """A generator is closed at a `yield` when its reader is simply done."""
    return has_returned(frame) or bool(frame.f_code.co_flags & _GENERATORS and has_yielded(frame))


def _package_of(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__")).partition(".")[0]


def _handler_of(frames: list[FrameType]) -> tuple[Handler, int]:
    """Who runs this stack, and how many of its frames are that one's and not an event loop's."""
    if (loop := asyncio._get_running_loop()) is not None:
        for count in range(len(frames), 0, -1):
            flags = frames[count - 1].f_code.co_flags
            if flags & CO_ASYNC_GENERATOR:
                return frames[count - 1], count
            if flags & CO_COROUTINE and (task := asyncio.current_task(loop)) is not None:
                return task, count
        for count, frame in enumerate(frames):
            if _package_of(frame) == "asyncio":
                return loop, count
    return current_thread(), len(frames)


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

    __slots__ = (
        *("handler", "task", "frame", "frames", "offsets", "error", "cancels"),
        *("escapes", "stands", "is_of_loop"),
    )

    def __init__(self, frame: FrameType | None) -> None:
        # The caller's, if any later call from the same instruction of it has the same place.
        self.frame = None if frame is None or frame.f_code.co_flags & _GENERATORS else frame
        self.frames: list[FrameType] = []  # The innermost first.
        self.error = sys.exception()  # That the program was handling.
        # The exceptions that have left a loop over the worker since.
        self.escapes: list[type[BaseException]] = []
        # Where each frame stood, by its `id`, when such a loop was left in any other way.
        self.stands: dict[int, tuple[int, bool]] = {}
        self.is_of_loop = False
        while frame is not None:
            self.frames.append(frame)
            frame = frame.f_back
        self.handler, count = _handler_of(self.frames)
        del self.frames[count:]
        self.task = self.handler if _is_task(self.handler) else None
        self.cancels = 0
        if self.task is not None:
            self.count_cancels()
        if not self.frames:
            self.frame = None
        self.offsets = [one.f_lasti for one in self.frames]

    def count_cancels(self) -> None:
        """Those that the task has had so far say nothing of the work that follows."""
        task: Any = self.task
        self.cancels = task.cancelling() - getattr(task, "_must_cancel", False)

    def end_at_owner(self, owned: object) -> None:
        """Leaves out the frames around the outermost one whose variables lead to that object.

        But for these frames being kept, it would have gone when that one ended.
        """
        for count in range(len(self.frames), 0, -1):
            near = list(self.frames[count - 1].f_locals.values())
            for _ in range(3):  # The variable, an attribute, or one in a dictionary of those.
                if any(one is owned for one in near):
                    del self.frames[count:], self.offsets[count:]
                    return
                near = gc.get_referents(*near)

    def _is_cancelled(self) -> bool:
        """Also if the task has caught that, or is yet to notice."""
        task = self.task
        return task is not None and bool(task.cancelled() or task.cancelling() > self.cancels)

    def _raised(self, running: Iterable[FrameType]) -> list[bool]:
        """For each frame, whether it has ended by an exception."""
        running = set(running)
        return [frame not in running and not _has_ended_well(frame) for frame in self.frames]

    def _may_have_caught(self) -> bool:
        is_iterator = self.is_of_loop  # Said of each frame's callee in turn.
        for frame, call in zip(self.frames, self.offsets):
            if frame.f_lasti != call:
                if not has_plain_way(frame.f_code, call, frame.f_lasti):
                    return True
                stand = self.stands.get(id(frame))
                # A runner only calls handlers, and their own frames show whether they raised.
                if _package_of(frame) not in _RUNNERS and may_have_caught(
                    frame, call, not is_iterator, None if stand is None else Stand(*stand)
                ):
                    return True
            is_iterator = bool(frame.f_code.co_flags & _GENERATORS)
        return False

    def has_returned(self, with_no_exception: bool) -> bool:
        """For a handler that has ended: whether all of those functions have returned."""
        if self.escapes or self._is_cancelled() or any(self._raised(())):
            return False
        return not (with_no_exception and self._may_have_caught())

    def is_interrupted_by(self, now: Place, thorough: bool = False) -> bool:
        """Whether `now` is in a signal handler that has begun since."""
        if [one.f_code for one in now.frames] == [one.f_code for one in self.frames]:
            return False
        older = set(self.frames)
        return _has_signal_handler((one for one in now.frames if one not in older), thorough)

    def is_given_up_at(self, now: Place) -> bool:
        """Whether an exception has ended the work, and the program has not caught it itself."""
        raised = self._raised(now.frames)
        return any(raised[-1:]) or any(
            inner and not outer and _package_of(frame) in _RUNNERS
            for (inner, outer), frame in zip(pairwise(raised), self.frames[1:])
        )

    def is_cut_short_at(self, now: Place) -> bool:
        """By an error that is still on its way, or by Ctrl-C, an exit or a cancellation, which
        unlike an error that is caught say nothing of the work."""
        if not all(issubclass(escape, Exception) for escape in self.escapes):
            return True
        error, seen = now.error, {id(self.error)}
        while error is not None and id(error) not in seen:
            if not isinstance(error, Exception) or is_on_its_way(error):
                return True
            seen.add(id(error))
            # Clean-up may catch an error of its own meanwhile. `raise ... from` has replaced one.
            error = None if error.__suppress_context__ else error.__context__
        return False

    def goes_on_at(self, now: Place) -> bool:
        """Whether the handler is still at its work there, though it may have caught an error."""
        return not (
            self.is_cut_short_at(now) or self._is_cancelled() or any(self._raised(now.frames))
        )

    def is_finished_at(self, now: Place) -> bool:
        """Whether it has got there by no exception, and is in no signal handler."""
        return self.goes_on_at(now) and not (
            self.escapes
            or (now.error is not None and now.error is not self.error)
            or self._may_have_caught()
            or self.is_interrupted_by(now, thorough=True)
        )
