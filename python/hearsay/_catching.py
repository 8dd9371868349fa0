"""Whether a function may have caught an exception since it made a call that gave it work."""

from __future__ import annotations

import functools
import inspect
from types import CodeType, FrameType, FunctionType, MethodType
from typing import NamedTuple

from ._approaches import approach_to
from ._flow import CALLS, flow_of
from ._interruptions import interruption_takers
from ._managers import passing_blocks
from ._operands import callee_at, iterated_at, looped_over, only_argument_at
from ._packages import is_hearsays


class Stand(NamedTuple):
    """Where a frame once stood."""

    offset: int
    is_clear: bool  # What it was doing there is known to have ended with no exception.


class Call(NamedTuple):
    """One of the calls that led to a receive."""

    frame: FrameType
    offset: int
    has_returned: bool  # What it called was a plain function, and has not raised.
    inner: Call | None  # That one's own call, unless it was the receive.
    entry: int | None  # Where the frame had entered the worker's `with` block, which it never left.
    awaited: int | None  # Where it awaited a `wait_for` of the receive, which has returned.
    is_whole_turn: bool  # To make it again with no exception is to be done with what it gave.


@functools.lru_cache(maxsize=1024)
def has_plain_way(code: CodeType, start: int, end: int) -> bool:
    flow = flow_of(code)
    return flow.index_of(end) in flow.reach(flow.index_of(start))


@functools.lru_cache(maxsize=1024)
def _has_way_through_catch(
    code: CodeType,
    start: Stand,
    end: int,
    receive: int | None,
    helper: int | None,
    approach: range,
    entry: int | None,
    passing: frozenset[int],
    takers: frozenset[int] | None,
    may_come_round: bool,
) -> bool:
    """No way goes through another `receive`, after which the message would not be in hand."""
    flow = flow_of(code)
    first, name = flow.index_of(start.offset), flow.names[flow.index_of(start.offset)]
    if first == flow.index_of(end) and name != "FOR_ITER" and not may_come_round:
        return False
    if start.is_clear and (name in CALLS or name == "SEND"):
        first = flow.end_of_await(first) or first + 1
    elif start.is_clear and name == "YIELD_VALUE":
        first = flow.end_of_await(first) or first
    elif start.is_clear and name == "FOR_ITER" and start.offset == receive:  # It has run out.
        first = flow.jumps[first]
    stop, again, barrier = (
        -1 if at is None else flow.index_of(at) for at in (receive, helper, entry)
    )
    return flow.leads_through_catch(
        first,
        flow.index_of(end),
        stop,
        passing,
        helper=again,
        barrier=barrier,
        approach=approach,
        takers=takers,
    )


def _is_clear(frame: FrameType, call: int, has_returned: bool) -> bool:
    """Anything built in may do the work between its callee and this frame, as `map` does."""
    flow = flow_of(frame.f_code)
    index = flow.index_of(call)
    if flow.names[index] not in CALLS:
        return has_returned and flow.names[index] in ("SEND", "YIELD_VALUE")
    callee = callee_at(frame, index)
    if callee is next:
        source = only_argument_at(frame, index)
        return inspect.isgenerator(source) or inspect.isgeneratorfunction(source)
    return has_returned and isinstance(callee, (FunctionType, MethodType))


def _approach_to(call: Call) -> range:
    return approach_to(call.frame, flow_of(call.frame.f_code).index_of(call.offset))


def _would_receive_again(call: Call) -> bool:
    """Whether to make that call again is to receive before any work is done."""
    while True:
        frame, inner = call.frame, call.inner
        index = flow_of(frame.f_code).index_of(call.offset)
        callee = callee_at(frame, index, is_lasting=True)
        if inner is None:
            return is_hearsays(callee) or is_hearsays(iterated_at(frame, index))
        code = inner.frame.f_code
        if callee is next:  # A generator's own frame shows what has become of its next step.
            return getattr(only_argument_at(frame, index), "gi_code", None) is code
        if getattr(callee, "__code__", None) is not code:
            return False
        if not flow_of(code).begins_with(_approach_to(inner)):
            return False
        call = inner


def may_have_caught(call: Call, now: int, stand: Stand | None, errors_too: bool = True) -> bool:
    """Between that call, which is over, and the offset `now`, by way of `stand`. Without
    `errors_too`, only Ctrl-C, an exit or a cancellation counts."""
    frame, offset, code = call.frame, call.offset, call.frame.f_code
    if stand == Stand(offset, is_clear=False):  # It was still in that call.
        stand = None
    is_loop = flow_of(code).is_loop(flow_of(code).index_of(offset))

    def has_way(is_clear: bool, passing: frozenset[int], takers: frozenset[int] | None) -> bool:
        start = Stand(call.awaited if is_clear and call.awaited else offset, is_clear)
        legs = [(start, now)] if stand is None else [(start, stand.offset), (stand, now)]
        is_repeat = call.is_whole_turn and now == offset
        helper = offset if is_clear and (is_repeat or _would_receive_again(call)) else None
        receive = None if call.inner else offset if is_loop else helper
        approach = range(0) if helper is None or is_loop else _approach_to(call)
        return any(
            _has_way_through_catch(
                code, *leg, receive, helper, approach, call.entry, passing, takers, stand is None
            )
            for leg in legs
        )

    # Most functions need no look at their variables.
    return has_way(False, frozenset(), None) and has_way(
        _is_clear(frame, offset, call.has_returned),
        passing_blocks(frame),
        None if errors_too else interruption_takers(frame),
    )


def may_have_caught_from(frame: FrameType, offset: int) -> bool:
    """An exception of what it calls or asks there, even if it has asked again since."""
    flow = flow_of(frame.f_code)
    handler, now = flow.catcher_of(flow.index_of(offset)), flow.index_of(frame.f_lasti)
    return handler is not None and flow.leads_through_catch(
        handler, now, -1, passing_blocks(frame), has_caught=True
    )


def was_dropped(call: Call, reader: FrameType, loop: int) -> bool:
    """Whether the generator that made the call was closed at a `yield`, unless its reader raised.

    A `try` passes GeneratorExit on just as it does an error. But if the reader's loop has made the
    generator, an error can have gone nowhere else.
    """
    generator, code = call.frame, call.frame.f_code
    flow = flow_of(code)
    return (
        flow.ends_clean_up(flow.index_of(generator.f_lasti))
        and getattr(looped_over(reader, loop), "__code__", None) is code
        and not may_have_caught_from(reader, loop)
        and not any(
            may_have_caught(call, flow.instructions[at].offset, None) for at in flow.yields()
        )
    )
