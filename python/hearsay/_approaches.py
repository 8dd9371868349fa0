"""Which instructions before a receive only find its operands. An error there cuts no work short."""

from __future__ import annotations

import asyncio
import inspect
import time
from types import FrameType, FunctionType

from ._expressions import Called, Computed, Expression, Inherited, Name, made_at
from ._flow import flow_of
from ._operands import UNKNOWN, value_of

_CLOCKS = (time.time, time.monotonic, time.perf_counter, asyncio.BaseEventLoop.time)


def _is_number(frame: FrameType, expression: Expression) -> bool:
    """Whether it is worked out from numbers and clocks alone."""
    if isinstance(expression, Computed):
        return all(_is_number(frame, one) for one in expression.operands)
    if not isinstance(expression, Called):
        return type(value_of(frame, expression)) in (int, float)
    callee, arguments = value_of(frame, expression.callee), expression.arguments
    if callee is min or callee is max:
        return all(_is_number(frame, one) for one in arguments)
    return any(callee is clock for clock in _CLOCKS)


def _is_found_without_work(frame: FrameType, expression: Expression) -> bool:
    if isinstance(expression, (Name, Inherited)):
        value = value_of(frame, expression)
        getter = inspect.getattr_static(type(value), "__get__", None)
        return value is not UNKNOWN and not (
            isinstance(value, property) or isinstance(getter, FunctionType)
        )
    if isinstance(expression, Called) and value_of(frame, expression.callee) is super:
        return True
    return _is_number(frame, expression)


def approach_to(frame: FrameType, index: int) -> range:
    """Those that lead up to that position."""
    flow = flow_of(frame.f_code)
    first = index - (flow.names[index - 1 : index + 1] == ["GET_ITER", "FOR_ITER"])
    while first > 0 and (
        flow.is_move(first - 1) or _is_found_without_work(frame, made_at(frame.f_code, first - 1))
    ):
        first -= 1
    return range(first, index)
