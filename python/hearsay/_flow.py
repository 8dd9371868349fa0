"""The ways through one function's bytecode.

An exception that a function catches leaves no trace in its frame. So a frame shows that none was
caught only by standing where no way through an `except` leads.
"""

from __future__ import annotations

import bisect
import dis
import functools
from collections.abc import Container, Iterator
from itertools import pairwise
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
# These are entered by an exception when nothing is wrong, and pass any other on.
_ENDS_OF_ITERATION = {"END_ASYNC_FOR", "CLEANUP_THROW"}
# These look at an exception, pass it on or leave its block, and do no work that could fail.
_UNWINDING = ("PUSH_EXC_INFO", "CHECK_EXC_MATCH", "POP_EXCEPT", "RERAISE", "JUMP_BACKWARD")
# How the names begin of instructions that only move values about, and so cut no work short.
_MOVES = (
    *("LOAD_", "STORE_FAST", "STORE_NAME", "STORE_GLOBAL", "STORE_DEREF", "POP_TOP", "PUSH_NULL"),
    *("COPY", "SWAP", "NOP", "EXTENDED_ARG", "KW_NAMES", "PRECALL", "JUMP_FORWARD", "RETURN_"),
    *("POP_JUMP_FORWARD", "POP_JUMP_IF", "TO_BOOL", "END_SEND", "END_FOR"),
)
_PROLOGUE = ("MAKE_CELL", "RESUME")
ATTRIBUTES = {"LOAD_ATTR", "LOAD_METHOD", "LOAD_SUPER_ATTR"}
CALLS = {"CALL", "CALL_KW", "CALL_FUNCTION_EX"}


class Flow:
    """One function's instructions, by their positions in it."""

    def __init__(self, code: CodeType) -> None:
        bytecode = dis.Bytecode(code)
        self.instructions = list(bytecode)
        self.names = [one.opname for one in self.instructions]
        self._offsets = [one.offset for one in self.instructions]
        self.jumps = {
            index: self.index_of(one.argval)
            for index, one in enumerate(self.instructions)
            if one.opcode in _JUMPS
        }
        self._handlers = {
            index: self.index_of(entry.target)
            for entry in bytecode.exception_entries  # type: ignore[attr-defined]
            for index in range(self.index_of(entry.start), self.index_of(entry.end - 1) + 1)
        }
        # Where a way may come from another instruction than the one before.
        self.meetings = {*self.jumps.values(), *self._handlers.values()}
        # Those to which one may come by an exception, or from further on.
        self.reentries = {
            *self._handlers.values(),
            *(to for at, to in self.jumps.items() if to <= at),
        }

    def index_of(self, offset: int) -> int:
        index = bisect.bisect_right(self._offsets, offset) - 1
        # A frame of Python 3.11 may stand at either half of a call.
        return index + (index >= 0 and self.names[index] == "PRECALL")

    def goes_on(self, index: int) -> bool:
        """Whether the next instruction can follow that one."""
        return self.names[index] not in _NO_NEXT and index + 1 < len(self.names)

    def plain_steps(self, index: int) -> Iterator[int]:
        if self.goes_on(index):
            yield index + 1
        if index in self.jumps:
            yield self.jumps[index]
        if index in self._handlers and self.names[self._handlers[index]] in _ENDS_OF_ITERATION:
            yield self._handlers[index]

    def reach(self, start: int, by_exceptions_too: bool = False) -> set[int]:
        found, left = {start}, [start]
        while left:
            index = left.pop()
            handler = self._handlers.get(index, index) if by_exceptions_too else index
            fresh = {*self.plain_steps(index), handler} - found
            found |= fresh
            left += fresh
        return found

    def is_move(self, index: int) -> bool:
        """To load an attribute may be to run a property."""
        return self.names[index].startswith(_MOVES) and self.names[index] not in ATTRIBUTES

    def begins_with(self, part: range) -> bool:
        """Whether the function goes straight through those instructions before any other."""
        return not any(index < part.stop for index in self.jumps) and all(
            self.is_move(index) or self.names[index] in _PROLOGUE for index in range(part.start)
        )

    def end_of_await(self, start: int) -> int | None:
        """Where the function goes on, if it is awaiting something at `start`, or is about to."""
        if self.names[start] == "YIELD_VALUE" and self.names[start - 1] == "SEND":
            return self.jumps[start - 1]
        if self.names[start + 1 : start + 4] == ["GET_AWAITABLE", "LOAD_CONST", "SEND"]:
            return self.jumps[start + 3]
        return self.jumps[start] if self.names[start] == "SEND" else None

    def start_of_await(self, index: int) -> int:
        """The instruction whose result the function is awaiting there, or else that position."""
        send = index - (self.names[index] == "YIELD_VALUE")
        if self.names[send] != "SEND":
            return index
        return send - 2 - (self.names[send - 3] == "BEFORE_ASYNC_WITH")

    def is_loop(self, index: int) -> bool:
        return self.names[index] in ("FOR_ITER", "GET_ANEXT")

    def with_blocks(self) -> Iterator[tuple[int, int]]:
        """For each, where it takes its context manager, and where it tells that of an exception."""
        for index, name in enumerate(self.names):
            body = index + 1 if name == "BEFORE_WITH" else None
            if name == "BEFORE_ASYNC_WITH":
                body = self.end_of_await(index)
            if body is not None:
                handler = self._handlers.get(body + (self.names[body] == "END_SEND"))
                if handler is not None and self.names[handler + 1] == "WITH_EXCEPT_START":
                    yield index, handler + 1

    def except_clauses(self) -> Iterator[tuple[int | None, int]]:
        """For each, where it tests for types, unless it is bare, and where its block begins."""
        for index, name in enumerate(self.names):
            bare = index + 1 if name == "PUSH_EXC_INFO" else None
            if name in ("CHECK_EXC_MATCH", "CHECK_EG_MATCH"):
                branch = min(at for at in self.jumps if at > index)
                yield index, branch + 1
                bare = self.jumps[branch] if name == "CHECK_EXC_MATCH" else None
            if bare is not None and self.names[bare] == "POP_TOP":
                yield None, bare

    def catcher_of(self, index: int) -> int | None:
        """Where an error that is raised there goes."""
        handler = self._handlers.get(index)
        while handler is not None and self.names[handler] in _ENDS_OF_ITERATION:
            handler = self._handlers.get(handler)
        return handler

    def leads_through_catch(
        self,
        start: int,
        end: int,
        stop: int,
        passing: Container[int],
        has_caught: bool = False,
        helper: int = -1,
        barrier: int = -1,
        approach: Container[int] = (),
        takers: Container[int] | None = None,
    ) -> bool:
        """Whether a way from `start` to `end` has an exception, and makes no new call at `stop`.

        Only an exception leads on from the places in `passing`, as where a `with` block that
        swallows none is told of one. To come to the call at `helper` with no exception is to be
        done with the message. No way leads through `barrier`, or by an error from `approach`.
        With `takers`, only an exception counts that leads through one of those.
        """
        found = {(start, has_caught)}
        left = list(found)
        while left:
            index, has_caught = left.pop()
            has_caught |= takers is not None and index in takers
            steps = [] if index in passing else [(to, has_caught) for to in self.plain_steps(index)]
            handler = self._handlers.get(index)
            if handler is not None and not self.is_move(index) and index not in approach:
                counts = takers is None and self.names[handler] not in _ENDS_OF_ITERATION
                steps.append((handler, has_caught or counts))
            for step in steps:
                if step[0] == stop and self.names[stop] == "FOR_ITER":
                    # It may run out with no call, as `islice` does.
                    step = stop if end == stop else self.jumps[stop], step[1]
                elif step[0] in (stop, barrier) or step == (helper, False):
                    if step == (end, True) and end == stop:
                        return True
                    continue
                if step not in found:
                    found.add(step)
                    left.append(step)
        return (end, True) in found

    def catches_at_a_yield(self) -> bool:
        """Whether the generator can return after an exception has been thrown into it."""
        returns = [index for index, name in enumerate(self.names) if name in _RETURNS]
        handlers = [to for at, to in self._handlers.items() if self.names[at] == "YIELD_VALUE"]
        return any(
            self.leads_through_catch(handler, end, -1, (), has_caught=True)
            for handler in handlers
            if self.names[handler] != "CLEANUP_THROW"
            for end in returns
        )

    def yields(self) -> list[int]:
        """Those that give an item, and are no part of an `await` or a `yield from`."""
        pairs = enumerate(pairwise(self.names), 1)
        return [index for index, (last, name) in pairs if name == "YIELD_VALUE" and last != "SEND"]

    def ends_clean_up(self, end: int) -> bool:
        """Whether what is thrown in at a `yield` can leave there, and no error of clean-up can."""
        found = {(self._handlers[at], False) for at in self.yields() if at in self._handlers}
        left = list(found)
        while left:
            index, has_failed = left.pop()
            steps = {(to, has_failed) for to in self.plain_steps(index)}
            handler, name = self._handlers.get(index), self.names[index]
            if handler is not None and not name.startswith(_MOVES):
                steps.add((handler, has_failed or not name.startswith(_UNWINDING)))
            left += steps - found
            found |= steps
        return self.names[end] == "RERAISE" and (end, False) in found and (end, True) not in found

    def returns_nothing_true(self) -> bool:
        for index, name in enumerate(self.names):
            if name in _RETURNS:
                source = self.instructions[index - (name == "RETURN_VALUE")]
                if not source.opname.endswith("_CONST") or source.argval:
                    return False
                if name == "RETURN_VALUE" and index in self.meetings:
                    return False
        return True


flow_of = functools.lru_cache(maxsize=256)(Flow)


def block_being_entered(frame: FrameType) -> int | None:
    """The offset at which that `with` block starts."""
    flow = flow_of(frame.f_code)
    index = flow.start_of_await(flow.index_of(frame.f_lasti))
    is_entry = flow.names[index] in ("BEFORE_WITH", "BEFORE_ASYNC_WITH")
    return flow.instructions[index].offset if is_entry else None


def has_returned(frame: FrameType) -> bool:
    return frame.f_code.co_code[frame.f_lasti] in _RETURN_CODES


def has_yielded(frame: FrameType) -> bool:
    """Whether a generator waits at a `yield`, or was closed there."""
    flow = flow_of(frame.f_code)
    index = flow.index_of(frame.f_lasti)
    return flow.names[index - (flow.names[index] == "RESUME")] == "YIELD_VALUE"


def is_on_its_way(error: BaseException) -> bool:
    """Whether the block that is handling it, such as a `finally`, will pass it on."""
    if error.__traceback__ is None:
        return True
    frame = error.__traceback__.tb_frame
    flow = flow_of(frame.f_code)
    ahead = {flow.names[one] for one in flow.reach(flow.index_of(frame.f_lasti))}
    return "RERAISE" in ahead or "POP_EXCEPT" not in ahead
