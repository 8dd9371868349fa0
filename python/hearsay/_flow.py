"""What the place where a frame stands says of how it got there.

An exception that a function catches leaves no trace in its frame. But the frame may then stand
where no other way leads.
"""

from __future__ import annotations

import bisect
import dis
import functools
from collections.abc import Callable, Iterable, Iterator
from types import CodeType, FrameType

# A return that a later Python calls something else is taken for an exception, which is safe.
_RETURNS = {"RETURN_VALUE", "RETURN_CONST"}
_RETURN_CODES = {dis.opmap.get(name) for name in _RETURNS}
_NO_NEXT = _RETURNS | {
    "RAISE_VARARGS",
    "RERAISE",
    "JUMP_FORWARD",
    "JUMP_BACKWARD",
    "JUMP_BACKWARD_NO_INTERRUPT",
}
_JUMPS = {*dis.hasjrel, *dis.hasjabs}


class _Flow:
    """One function's instructions, by their positions in it."""

    def __init__(self, code: CodeType) -> None:
        bytecode = dis.Bytecode(code)
        instructions = list(bytecode)
        self.names = [one.opname for one in instructions]
        self._offsets = [one.offset for one in instructions]
        self._jumps = {
            index: self.index_of(one.argval)
            for index, one in enumerate(instructions)
            if one.opcode in _JUMPS
        }
        self._handlers = {
            index: self.index_of(entry.target)
            for entry in bytecode.exception_entries  # type: ignore[attr-defined]
            for index in range(self.index_of(entry.start), self.index_of(entry.end - 1) + 1)
        }

    def index_of(self, offset: int) -> int:
        return bisect.bisect_right(self._offsets, offset) - 1

    def plain_steps(self, index: int) -> Iterator[int]:
        if self.names[index] not in _NO_NEXT and index + 1 < len(self.names):
            yield index + 1
        if index in self._jumps:
            yield self._jumps[index]
        # This is how an `async for` ends, with nothing wrong.
        if index in self._handlers and self.names[self._handlers[index]] == "END_ASYNC_FOR":
            yield self._handlers[index]

    def steps_through_except(self, index: int) -> Iterator[int]:
        """It takes a `with` block to let an exception go on, as nearly all do."""
        if self.names[index] != "WITH_EXCEPT_START":
            yield from self.plain_steps(index)
        if index in self._handlers:
            yield self._handlers[index]

    def end_of_loop(self, index: int) -> int | None:
        """Where a loop goes once its iterator has no more, if that is asked for here."""
        end = self._jumps[index] if self.names[index] == "FOR_ITER" else self._handlers.get(index)
        is_loop = end is not None and (
            self.names[index] == "FOR_ITER" or self.names[end] == "END_ASYNC_FOR"
        )
        return end if is_loop else None

    def reach(
        self, start: int, steps: Callable[[int], Iterable[int]], may_run_out: bool = True
    ) -> set[int]:
        """Unless `may_run_out`, the loop that asks for an item at `start` always gets one."""
        end = None if may_run_out else self.end_of_loop(start)
        found, left = {start}, [start]
        while left:
            index = left.pop()
            for step in steps(index):
                if step not in found and not (step == end and self.end_of_loop(index) == end):
                    found.add(step)
                    left.append(step)
        return found


_flow_of = functools.lru_cache(maxsize=256)(_Flow)


@functools.lru_cache(maxsize=1024)
def _has_plain_way(code: CodeType, start: int, end: int, loop_ended_well: bool) -> bool:
    flow = _flow_of(code)
    start, end = flow.index_of(start), flow.index_of(end)
    if end in flow.reach(start, flow.plain_steps, may_run_out=loop_ended_well):
        return True
    # A loop over a worker seldom runs out with a message in hand, so an `except` is the likelier.
    return end in flow.reach(start, flow.plain_steps) and end not in flow.reach(
        start, flow.steps_through_except, may_run_out=False
    )


def has_caught(frame: FrameType, since: int, loop_ended_well: bool) -> bool:
    """Whether it takes an exception to get from that offset to where the frame stands."""
    now = frame.f_lasti
    return now != since and not _has_plain_way(frame.f_code, since, now, loop_ended_well)


def has_returned(frame: FrameType) -> bool:
    return frame.f_code.co_code[frame.f_lasti] in _RETURN_CODES


def has_yielded(frame: FrameType) -> bool:
    """Whether a generator waits at a `yield`, or was closed there."""
    flow = _flow_of(frame.f_code)
    index = flow.index_of(frame.f_lasti)
    return flow.names[index - (flow.names[index] == "RESUME")] == "YIELD_VALUE"


def is_on_its_way(error: BaseException) -> bool:
    """Whether the block that is handling it, such as a `finally`, will pass it on."""
    if error.__traceback__ is None:
        return True
    frame = error.__traceback__.tb_frame
    flow = _flow_of(frame.f_code)
    ahead = {flow.names[one] for one in flow.reach(flow.index_of(frame.f_lasti), flow.plain_steps)}
    return "RERAISE" in ahead or "POP_EXCEPT" not in ahead
