"""Whether the errors of a function reach the frame around it.

Compiled code has no frame. So between the two there may be an event loop, which catches the errors
of its callbacks. Only what shows that there is none counts.
"""

from __future__ import annotations

import collections
import contextvars
import functools
import inspect
import itertools
import operator
from types import (
    AsyncGeneratorType,
    CodeType,
    CoroutineType,
    FrameType,
    FunctionType,
    GeneratorType,
    MethodType,
)

from ._expressions import (
    Called,
    Expression,
    Inherited,
    Name,
    call_at,
    operand_at,
    result_at,
    source_at,
)
from ._flow import ATTRIBUTES, CALLS, flow_of
from ._handlers import GENERATORS
from ._managers import GENERATORS_MANAGERS, is_made_by_contextlib
from ._operands import is_bound_twice, may_change, stores_to, value_of

# The methods by which an object is called, and those by which it is used in any other way.
_CALL = ("__call__",)
_USE = ("__iter__", "__next__", "__enter__", "__aiter__", "__anext__", "__aenter__", "__await__")
_RESUMABLE = GENERATORS | inspect.CO_COROUTINE

# These are compiled, but catch no error. The first call their first argument, and the others may
# call or loop over any.
_CALLERS = (functools.partial, contextvars.Context.run, operator.call)
_READERS = (
    *(all, any, dict, enumerate, filter, frozenset, iter, list, list.extend, map, max, min, next),
    *(set, sorted, sum, tuple, zip, aiter, anext, collections.deque, functools.reduce),
    *(kind for kind in vars(itertools).values() if isinstance(kind, type)),
)


def _has_code(value: object, methods: tuple[str, ...], code: CodeType) -> bool:
    """Whether to use the value is to run that code."""
    if isinstance(value, (MethodType, staticmethod, classmethod)):
        return _has_code(value.__func__, methods, code)
    if type(value) is functools.partial:
        return _has_code(value.func, methods, code)
    if isinstance(value, FunctionType):
        return value.__code__ is code
    if isinstance(value, GeneratorType):
        return value.gi_code is code
    if isinstance(value, CoroutineType):
        return value.cr_code is code
    if isinstance(value, AsyncGeneratorType):
        return value.ag_code is code
    if isinstance(value, type):
        return _has_method(value, ("__init__",), code)
    return _has_method(type(value), methods, code)


def _has_method(kind: type, methods: tuple[str, ...], code: CodeType) -> bool:
    found = (inspect.getattr_static(kind, method, None) for method in methods)
    return any(isinstance(one, FunctionType) and one.__code__ is code for one in found)


class _Search:
    """For a way from an expression of that frame to that code."""

    def __init__(self, frame: FrameType, code: CodeType) -> None:
        self._frame, self._code = frame, code
        self._followed: set[str] = set()

    def by_using(self, used: Expression, methods: tuple[str, ...]) -> bool:
        if isinstance(used, Name):
            return self._by_name(used, methods)
        if isinstance(used, Inherited):
            return _has_code(value_of(self._frame, used), methods, self._code)
        if not isinstance(used, Called):
            return used is self._code
        maker = value_of(self._frame, used.callee)
        if is_made_by_contextlib(maker):
            return any(_has_method(kind, methods, self._code) for kind in GENERATORS_MANAGERS)
        if isinstance(maker, type) and _has_method(maker, methods, self._code):
            return True
        if self._code.co_flags & _RESUMABLE and self.by_using(used.callee, _CALL):
            return True
        return (methods != _CALL or maker is functools.partial) and self._by_arguments(used)

    def by_calling(self, call: Called) -> bool:
        return self.by_using(call.callee, _CALL) or self._by_arguments(call)

    def _by_arguments(self, call: Called) -> bool:
        callee = value_of(self._frame, call.callee)
        if any(callee is one for one in _CALLERS):
            first, *rest = call.arguments or (None,)
            return self.by_calling(Called(first, tuple(rest)))
        return any(callee is one for one in _READERS) and any(
            self.by_using(argument, _CALL + _USE) for argument in call.arguments
        )

    def _by_name(self, name: Name, methods: tuple[str, ...]) -> bool:
        """A variable that may have changed since says nothing, but what it is given may."""
        outer = self._frame.f_code
        has_code = _has_code(value_of(self._frame, name), methods, self._code)
        if has_code and not may_change(outer, name):
            return True
        stores = stores_to(outer, name.variable)
        if not stores or is_bound_twice(outer, name.variable) or name.variable in self._followed:
            return False
        self._followed.add(name.variable)
        is_plain = flow_of(outer).instructions[stores[0]].argval == name.variable
        given = operand_at(outer, stores[0]) if is_plain else None
        if not name.attributes:
            return self.by_using(given, methods)
        is_of_one_class = isinstance(given, Called) and isinstance(
            value_of(self._frame, given.callee), type
        )
        return has_code and is_of_one_class


def runs_directly(frame: FrameType, offset: int, code: CodeType) -> bool:
    """Whether what the frame did at that offset ran that code, with no catch in between."""
    outer, search = frame.f_code, _Search(frame, code)
    flow = flow_of(outer)
    index = flow.index_of(offset)
    if flow.names[index] in CALLS:
        # Before Python 3.13, a frame that has itself called Python stands at the end of that call.
        return offset > flow.instructions[index].offset or search.by_calling(call_at(outer, index))
    if flow.names[index] in ATTRIBUTES:
        found = value_of(frame, result_at(outer, index))
        return isinstance(found, property) and _has_code(found.fget, _CALL, code)
    return search.by_using(source_at(outer, index), _USE)
