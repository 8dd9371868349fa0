"""Who gets what a receive or an async generator gives, when its step runs in a task of its own.

Before Python 3.12, `wait_for` makes such a task. The callbacks that will wake its caller say who
that is. They are private, so what they lead to is checked, and anything else gives no answer.
"""

from __future__ import annotations

import asyncio
from types import FrameType
from typing import Any


def _callbacks_of(future: object) -> list[object]:
    return [callback for callback, _ in getattr(future, "_callbacks", None) or ()]


def _frames_of(task: Any) -> list[FrameType]:
    """Those of a task that is waiting, the innermost first."""
    frames, coroutine = [], task.get_coro()
    while (frame := getattr(coroutine, "cr_frame", None)) is not None:
        frames.append(frame)
        coroutine = coroutine.cr_await
    return frames[::-1]


def waiting_for(step: object) -> tuple[object, list[FrameType]] | None:
    """The task that is in a `wait_for` of this one, and its frames."""
    for release in _callbacks_of(step):
        for waiter in getattr(release, "args", ())[:1]:
            for wake in _callbacks_of(waiter):
                task = getattr(wake, "__self__", None)
                frames = _frames_of(task) if hasattr(task, "get_coro") else []
                if frames and frames[0].f_code is asyncio.tasks.wait_for.__code__:
                    if frames[0].f_locals.get("fut") is step:
                        return task, frames
    return None


def wait_for_around(coroutine: FrameType) -> tuple[FrameType, FrameType | None] | None:
    """The frames of a `wait_for` of that very coroutine, which is running, and of its caller."""
    if (back := coroutine.f_back) is not None and back.f_code is asyncio.tasks.wait_for.__code__:
        return back, back.f_back
    step = asyncio.current_task()
    if step is not None and getattr(step.get_coro(), "cr_frame", None) is coroutine:
        _, frames = waiting_for(step) or (None, [])
        if len(frames) > 1:
            return frames[0], frames[1]
    return None


def has_only_callbacks(task: object) -> bool:
    """Whether its result goes to functions of the program's, and to no task that awaits it."""
    callbacks = [getattr(one, "func", one) for one in _callbacks_of(task)]
    modules = [
        getattr(one, "__module__", None) or "" for one in callbacks if hasattr(one, "__code__")
    ]
    is_awaited = any(asyncio.isfuture(getattr(one, "__self__", None)) for one in callbacks)
    return (
        bool(modules)
        and not is_awaited
        and not any(name.startswith("asyncio.") for name in modules)
    )
