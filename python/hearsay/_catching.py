"""Whether a function may have caught an exception since it made a call that gave it work."""

from __future__ import annotations

import functools
import inspect
from types import CodeType, FrameType, FunctionType, MethodType
from typing import NamedTuple

from ._flow import flow_of
from ._operands import CALLS, callee_at, looped_over, only_argument_at, passing_blocks


class Stand(NamedTuple):
    """Where a frame once stood."""

    offset: int
    is_clear: bool  # What it was doing there is known to have ended with no exception.


@functools.lru_cache(maxsize=1024)
def has_plain_way(code: CodeType, start: int, end: int) -> bool:
    flow = flow_of(code)
    return flow.index_of(end) in flow.plain_reach(flow.index_of(start))


@functools.lru_cache(maxsize=1024)
def _has_way_through_catch(
    code: CodeType,
    start: Stand,
    end: int,
    receive: int | None,
    helper: int | None,
    passing: frozenset[int],
) -> bool:
    """No way goes through another `receive`, after which the message would not be in hand."""
    flow = flow_of(code)
    first, name = flow.index_of(start.offset), flow.names[flow.index_of(start.offset)]
    if first == flow.index_of(end) and name != "FOR_ITER":
        return False
    if start.is_clear and (name in CALLS or name == "SEND"):
        first = flow.end_of_await(first) or first + 1
    elif start.is_clear and name == "YIELD_VALUE":
        first = flow.end_of_await(first) or first
    elif start.is_clear and name == "FOR_ITER" and start.offset == receive:  # It has run out.
        first = flow.jumps[first]
    stop = -1 if receive is None else flow.index_of(receive)
    again = -1 if helper is None else flow.index_of(helper)
    return flow.leads_through_catch(first, flow.index_of(end), stop, passing, helper=again)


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


def may_have_caught(
    frame: FrameType,
    call: int,
    now: int,
    has_returned: bool,
    stand: Stand | None,
    is_innermost: bool,
) -> bool:
    """Between those two offsets, by way of `stand`.

    `has_returned` says that what it called there was a plain function, and not an iterator. Only
    the innermost frame is sure to receive when it makes the same call again.
    """
    code = frame.f_code
    if stand == Stand(call, is_clear=False):  # It was still in that call.
        stand = None
    is_loop = flow_of(code).names[flow_of(code).index_of(call)] in ("FOR_ITER", "GET_ANEXT")

    def has_way(is_clear: bool, passing: frozenset[int]) -> bool:
        start = Stand(call, is_clear)
        legs = [(start, now)] if stand is None else [(start, stand.offset), (stand, now)]
        receive = call if is_innermost and (is_clear or is_loop) else None
        helper = call if is_clear else None
        return any(_has_way_through_catch(code, *leg, receive, helper, passing) for leg in legs)

    # Most functions need no look at their variables.
    return has_way(False, frozenset()) and has_way(
        _is_clear(frame, call, has_returned), passing_blocks(frame)
    )


def _may_have_caught_from(frame: FrameType, loop: int) -> bool:
    """An exception of the iterator that it asks there, even if it has asked again since."""
    flow = flow_of(frame.f_code)
    handler, now = flow.catcher_of(flow.index_of(loop)), flow.index_of(frame.f_lasti)
    return handler is not None and flow.leads_through_catch(
        handler, now, -1, passing_blocks(frame), has_caught=True
    )


def was_dropped(
    generator: FrameType,
    call: int,
    has_returned: bool,
    is_innermost: bool,
    reader: FrameType,
    loop: int,
) -> bool:
    """Whether the generator was closed at a `yield`, unless its reader has raised too.

    A `try` passes GeneratorExit on just as it does an error. But if the reader's loop has made the
    generator, an error can have gone nowhere else.
    """
    code = generator.f_code
    flow = flow_of(code)
    return (
        flow.ends_clean_up(flow.index_of(generator.f_lasti))
        and getattr(looped_over(reader, loop), "__code__", None) is code
        and not _may_have_caught_from(reader, loop)
        and not any(
            may_have_caught(
                generator, call, flow.instructions[index].offset, has_returned, None, is_innermost
            )
            for index in flow.yields()
        )
    )
