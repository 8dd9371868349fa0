"""Where a function may catch Ctrl-C, an exit or a cancellation, or turn one into an error."""

from __future__ import annotations

import asyncio
import contextlib
from types import FrameType

from ._expressions import Called, Expression, Listed, operand_at, source_at
from ._flow import flow_of
from ._managers import passing_blocks
from ._operands import head_of, value_of

# These cancel their block, and raise an error in its place.
_CANCELLERS = (asyncio.timeout, asyncio.timeout_at, asyncio.TaskGroup)


def _names_only_errors(frame: FrameType, kinds: Expression) -> bool:
    if isinstance(kinds, Listed):
        return all(_names_only_errors(frame, one) for one in kinds.items)
    value = value_of(frame, kinds)
    return all(
        isinstance(kind, type) and issubclass(kind, Exception)
        for kind in (value if type(value) is tuple else [value])
    )


def interruption_takers(frame: FrameType) -> frozenset[int]:
    """Where such an `except` block begins, or such a context manager is told of an exception."""
    code, passing = frame.f_code, passing_blocks(frame)
    takers = {
        block
        for test, block in flow_of(code).except_clauses()
        if test is None or not _names_only_errors(frame, operand_at(code, test))
    }
    for entry, told in flow_of(code).with_blocks():
        manager = source_at(code, entry)
        head = head_of(frame, manager)
        if head is contextlib.suppress and isinstance(manager, Called):
            if not _names_only_errors(frame, Listed(manager.arguments)):
                takers.add(told)
        elif told not in passing or any(head is one for one in _CANCELLERS):
            takers.add(told)
    return frozenset(takers)
