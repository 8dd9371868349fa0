"""Whether a function may have caught an exception since it made a call that gave it work."""

from __future__ import annotations

import functools
import inspect
from types import CodeType, FrameType
from typing import NamedTuple

from ._flow import flow_of
from ._operands import CALLS, callee_at, looped_over, passing_blocks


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
    code: CodeType, start: Stand, end: int, call: int, passing: frozenset[int]
) -> bool:
    """To come round to the call again is to ask for more, which says that errors are dealt with."""
    flow = flow_of(code)
    first = flow.index_of(start.offset)
    if first == flow.index_of(end):
        return False
    if start.is_clear and (flow.names[first] in CALLS or flow.names[first] == "SEND"):
        first = flow.end_of_await(first) or first + 1
    elif start.is_clear and flow.names[first] == "YIELD_VALUE":
        first = flow.end_of_await(first) or first
    return flow.leads_through_catch(first, flow.index_of(end), flow.index_of(call), passing)


def _is_clear(frame: FrameType, call: int, has_returned: bool) -> bool:
    """A built-in function may do the work between its callee and this frame, as `map` does."""
    callee = callee_at(frame, flow_of(frame.f_code).index_of(call))
    is_native = inspect.isbuiltin(callee) or isinstance(callee, type)
    return callee is next or (has_returned and not is_native)


def may_have_caught(
    frame: FrameType, call: int, now: int, has_returned: bool, stand: Stand | None
) -> bool:
    """Between those two offsets, by way of `stand`.

    `has_returned` says that what it called there was a plain function, and not an iterator.
    """
    code = frame.f_code

    def has_way(is_clear: bool, passing: frozenset[int]) -> bool:
        start = Stand(call, is_clear)
        legs = [(start, now)]
        if stand is not None and stand.offset != call:
            legs = [(start, stand.offset), (stand, now)]
        elif stand is not None and stand.is_clear:
            flow = flow_of(code)
            if flow.names[flow.index_of(call)] == "FOR_ITER":  # It has asked for more.
                return False
            legs = [(stand, now)]
        return any(_has_way_through_catch(code, *leg, call, passing) for leg in legs)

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
    generator: FrameType, call: int, has_returned: bool, reader: FrameType, loop: int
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
            may_have_caught(generator, call, flow.instructions[index].offset, has_returned, None)
            for index in flow.yields()
        )
    )
