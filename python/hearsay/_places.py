"""Whether the work that followed an earlier call has ended well.

A thread keeps no record of how its work ended, and a pool hides it. But a frame that has ended
still stands at its last instruction. So the frames of a call are kept while the program has
something of that call in hand, and count as returned only if they stand at a return.
"""

from __future__ import annotations

import gc
import sys
from collections.abc import Iterable, Sequence
from itertools import pairwise
from types import FrameType
from typing import Any

from ._callees import runs_directly
from ._catching import (
    Call,
    Stand,
    has_plain_way,
    may_have_caught,
    may_have_caught_from,
    was_dropped,
)
from ._flow import has_returned, has_yielded, is_on_its_way
from ._handlers import GENERATORS, handler_of, has_signal_handler, is_task
from ._packages import RUNNERS, is_the_programs, package_of
from ._steps import wait_for_around


def _has_ended_well(frame: FrameType) -> bool:
    """A generator is closed at a `yield` when its reader is simply done."""
    return has_returned(frame) or bool(frame.f_code.co_flags & GENERATORS and has_yielded(frame))


def _cancels_of(task: Any) -> int:
    """Those that have reached its code."""
    return int(task.cancelling() - getattr(task, "_must_cancel", False))


class Place:
    """Where the program has made a call: by which handler, and from within which functions."""

    __slots__ = (
        *("handler", "task", "frame", "frames", "offsets", "error", "cancels"),
        *("escapes", "stands", "is_of_loop", "entry", "relay", "is_last_word"),
    )

    def __init__(self, frame: FrameType | None) -> None:
        # The caller's, if any later call from the same instruction of it has the same place.
        self.frame = None if frame is None or frame.f_code.co_flags & GENERATORS else frame
        self.frames: list[FrameType] = []  # The innermost first.
        self.error = sys.exception()  # That the program was handling.
        # The exceptions that have left a loop over the worker since.
        self.escapes: list[type[BaseException]] = []
        # Where each frame stood, by its `id`, when such a loop was left in any other way.
        self.stands: dict[int, tuple[int, bool]] = {}
        self.is_of_loop = False
        self.is_last_word = False  # Outcomes were read here after the worker had closed.
        # The frame that is in the worker's `with` block, and where that starts.
        self.entry: tuple[FrameType, int] | None = None
        # The `wait_for` through which the caller gets the message, and where it awaits that.
        self.relay: tuple[FrameType, int] | None = None
        while frame is not None:
            self.frames.append(frame)
            frame = frame.f_back
        self.handler, self.frames = handler_of(self.frames)
        self.task = self.handler if is_task(self.handler) else None
        self.cancels = 0
        if self.task is not None:
            self.count_cancels()
        if not self.frames:
            self.frame = None
        self.offsets = [one.f_lasti for one in self.frames]

    def count_cancels(self) -> None:
        """Those that the task has had so far say nothing of the work that follows."""
        self.cancels = _cancels_of(self.task)

    def has_caught_a_cancel(self) -> bool:
        """Whether the task has had one since, and not withdrawn it as `asyncio.timeout` does."""
        return self.task is not None and _cancels_of(self.task) > self.cancels

    def note_relay(self, receive: FrameType) -> None:
        """The coroutine of the receive has begun, in that frame."""
        self.relay = None
        if self.frames and receive.f_back is not self.frames[0]:
            relay, caller = wait_for_around(receive) or (None, None)
            if relay is not None and caller is self.frames[0]:
                self.relay = relay, caller.f_lasti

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
        """Also if the task has ended by that, or is yet to notice."""
        task = self.task
        return task is not None and bool(task.cancelled() or task.cancelling() > self.cancels)

    def _raised(self, running: Iterable[FrameType]) -> list[bool]:
        """For each frame, whether it has ended by an exception."""
        running = set(running)
        return [
            frame not in running and not _has_ended_well(frame) and not self._was_dropped(index)
            for index, frame in enumerate(self.frames)
        ]

    def _was_dropped(self, index: int) -> bool:
        """Whether that frame is of a generator that only its loop's end has ended."""
        frame = self.frames[index]
        if not frame.f_code.co_flags & GENERATORS or index + 1 == len(self.frames):
            return False
        return was_dropped(self._call(index), self.frames[index + 1], self.offsets[index + 1])

    def _call(self, index: int, raised: Sequence[bool] = ()) -> Call:
        calls: list[Call] = []
        awaited = self.relay[1] if self.relay and has_returned(self.relay[0]) else None
        for at, frame in enumerate(self.frames[: index + 1]):
            entry = self.entry[1] if self.entry and self.entry[0] is frame else None
            inner = calls[-1] if calls else None
            is_back = self._is_plain_call(at) and not any(raised[at - 1 : at])
            offset = self.offsets[at]
            calls.append(Call(frame, offset, is_back, inner, entry, awaited, self.is_last_word))
            awaited = None
        return calls[-1]

    def _is_plain_call(self, index: int) -> bool:
        """Whether what that frame called was a plain function, and not an iterator."""
        if index == 0:
            return not self.is_of_loop
        return not self.frames[index - 1].f_code.co_flags & GENERATORS

    def _may_have_caught_in(self, index: int, raised: Sequence[bool], errors_too: bool) -> bool:
        frame, call = self.frames[index], self.offsets[index]
        if self._was_dropped(index):
            return False
        if errors_too and not has_plain_way(frame.f_code, call, frame.f_lasti):
            return True
        stand = self.stands.get(id(frame))
        # A runner only calls handlers, and their own frames show whether they raised.
        return package_of(frame) not in RUNNERS and may_have_caught(
            self._call(index, raised), frame.f_lasti, stand and Stand(*stand), errors_too
        )

    def _may_have_caught(self, running: Sequence[FrameType], errors_too: bool = True) -> bool:
        """The frames around a function that still runs have not moved. Any other may have, even
        if it stands where it did: it may have gone round a loop."""
        raised = self._raised(running)
        for index, frame in enumerate(self.frames):
            if self._may_have_caught_in(index, raised, errors_too):
                return True
            if frame in running and not frame.f_code.co_flags & GENERATORS:
                break
        return False

    def has_returned(self, with_no_exception: bool) -> bool:
        """For a handler that has ended: whether all of those functions have returned."""
        if self.escapes or self._is_cancelled() or any(self._raised(())):
            return False
        return not (with_no_exception and self._may_have_caught(()))

    def is_interrupted_by(self, now: Place, thorough: bool = False) -> bool:
        """Whether `now` is in a signal handler that has begun since."""
        if [one.f_code for one in now.frames] == [one.f_code for one in self.frames]:
            return False
        older = set(self.frames)
        return has_signal_handler((one for one in now.frames if one not in older), thorough)

    def is_given_up_at(self, now: Place) -> bool:
        """Whether an exception has ended the work, and the program has not caught it itself."""
        raised = self._raised(now.frames)
        return any(raised[-1:]) or any(
            inner and not outer and not self._has_the_program_caught_in(index)
            for index, (inner, outer) in enumerate(pairwise(raised), 1)
        )

    def _has_the_program_caught_in(self, index: int) -> bool:
        """What that frame called has raised, and it has not."""
        frame, offset = self.frames[index], self.offsets[index]
        return (
            is_the_programs(frame, self.frames[0])
            and runs_directly(frame, offset, self.frames[index - 1].f_code)
            # A generator is told of its reader's errors too, which are caught elsewhere.
            and (not self._is_plain_call(index) or may_have_caught_from(frame, offset))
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

    def may_be_cut_short_at(self, now: Place) -> bool:
        """Also by Ctrl-C or the like that has been caught, and has left no trace."""
        has_timed_out = any(
            has_raised and package_of(frame) == "asyncio"  # As `wait_for` does.
            for frame, has_raised in zip(self.frames, self._raised(now.frames))
        )
        return (
            has_timed_out
            or self.is_cut_short_at(now)
            or self._may_have_caught(now.frames, errors_too=False)
        )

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
            or self._may_have_caught(now.frames)
            or self.is_interrupted_by(now, thorough=True)
        )
