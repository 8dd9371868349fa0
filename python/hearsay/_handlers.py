"""Who is calling, which of the stack's frames are that one's, and whether it still runs."""

from __future__ import annotations

import asyncio
import gc
import os
import sys
import threading
import weakref
from collections.abc import Iterable
from inspect import CO_ASYNC_GENERATOR, CO_COROUTINE, CO_GENERATOR, CO_VARARGS
from types import FrameType
from typing import Any, TypeAlias

from ._flow import has_yielded
from ._packages import package_of
from ._steps import waiting_for

# A thread, a greenlet or an asyncio task; an event loop, for its callbacks; the frame of an
# async generator whose steps run in tasks of their own; or a weak reference to a receive's own
# task, for whichever callback gets its result.
Handler: TypeAlias = Any

GENERATORS = CO_GENERATOR | CO_ASYNC_GENERATOR


def current_thread() -> Handler:
    try:
        if (greenlets := sys.modules.get("greenlet")) is not None:
            if (greenlet := greenlets.getcurrent()).parent is not None:
                return greenlet
        return threading.current_thread()
    except RuntimeError:  # Greenlets are gone, since the interpreter is exiting.
        return threading.main_thread()


def current_task() -> Handler:
    try:
        return asyncio.current_task() or current_thread()
    except RuntimeError:  # No loop is running.
        return current_thread()


def is_task(handler: Handler) -> bool:
    """Not every task is of the class `asyncio.Task`."""
    return asyncio.isfuture(handler)


def is_running(handler: Handler) -> bool:
    if is_task(handler):
        return not handler.done()
    if isinstance(handler, FrameType):
        # A frame has its own reference to its code only once it has outlived its generator.
        return has_yielded(handler) and not any(
            held is handler.f_code for held in gc.get_referents(handler)
        )
    if isinstance(handler, weakref.ref):
        return handler() is not None
    if type(handler) is threading._DummyThread:  # Its `is_alive` is always true.
        return handler.ident in sys._current_frames() or os.path.exists(
            f"/proc/self/task/{handler.native_id}"
        )
    if isinstance(handler, asyncio.AbstractEventLoop):  # A callback is never left half way.
        return handler.is_running() and asyncio._get_running_loop() is not handler
    if not hasattr(handler, "is_alive"):  # gevent replaces the class `Thread`.
        return not handler.dead
    # Before Python 3.13, an interrupted `join` makes `is_alive` false of a thread that runs on.
    return bool(handler.is_alive()) or (
        handler is not threading.main_thread() and handler in threading.enumerate()
    )


def _is_at_work(frame: FrameType) -> bool:
    """A coroutine of asyncio's own, such as `wait_for`, only passes a result on."""
    return bool(frame.f_code.co_flags & CO_COROUTINE) and package_of(frame) != "asyncio"


def _without_creator(task: Any, frames: list[FrameType]) -> list[FrameType]:
    """An eager task takes its first step on the stack of the one that makes it."""
    if (first := getattr(task.get_coro(), "cr_frame", None)) in frames:
        return frames[: frames.index(first) + 1]
    for count, frame in enumerate(frames):
        if not frame.f_code.co_flags & CO_COROUTINE and package_of(frame) == "asyncio":
            return frames[:count]
    return frames


def _through_wait_for(task: Handler) -> tuple[Handler, list[FrameType]] | None:
    """The task that would run this one's code if `wait_for` made no tasks, and its frames."""
    found, frames = None, []
    while waiting := waiting_for(task):
        task, outer = waiting
        frames += outer
        if any(map(_is_at_work, outer)):
            found = task, frames.copy()
    return found


def handler_of(frames: list[FrameType]) -> tuple[Handler, list[FrameType]]:
    """Who runs this stack, and the frames that are that one's and not an event loop's."""
    if (loop := asyncio._get_running_loop()) is not None:
        if (task := asyncio.current_task(loop)) is not None:
            own = _without_creator(task, frames)
            reader, outer = _through_wait_for(task) or (None, [])
            for count in range(len(own), 0, -1):
                frame = own[count - 1]
                if frame.f_code.co_flags & CO_ASYNC_GENERATOR and reader is None:
                    return frame, own[:count]
                if _is_at_work(frame):
                    break
            if own:
                return reader or task, own + outer
        for count, frame in enumerate(frames):
            if package_of(frame) == "asyncio":
                return loop, frames[:count]
    return current_thread(), frames


def arguments_of(frame: FrameType) -> list[object] | None:
    """Those that are positional, or None if the function has deleted one."""
    code, values = frame.f_code, frame.f_locals
    names = list(code.co_varnames[: code.co_argcount])
    if code.co_flags & CO_VARARGS:
        names.append(code.co_varnames[code.co_argcount + code.co_kwonlyargcount])
    if not all(name in values for name in names):
        return None
    found = [values[name] for name in names]
    return found + [item for value in found[-1:] if type(value) is tuple for item in value]


def has_signal_handler(frames: Iterable[FrameType], thorough: bool) -> bool:
    """A signal handler is given the frame that it interrupts, which is also its caller's.

    It may have dropped that argument. CPython itself still holds it, but to find that takes a walk
    of the heap, which is made only if asked for or if an argument is missing.
    """
    callers = []
    for frame in frames:
        if (caller := frame.f_back) is not None:
            callers.append(caller)
            arguments = arguments_of(frame)
            thorough |= arguments is None
            if any(argument is caller for argument in arguments or ()):
                return True
    return (thorough and bool(callers)) and any(
        type(holder) is tuple and len(holder) == 2 and type(holder[0]) is int
        for holder in gc.get_referrers(*callers)
    )
