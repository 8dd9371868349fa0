"""What a function calls or enters at some instruction, as far as its variables show."""

from __future__ import annotations

import contextlib
import dis
import inspect
import sys
from types import FrameType, FunctionType, MethodType

from ._flow import Flow, flow_of

UNKNOWN = object()
CALLS = {"CALL", "CALL_KW", "CALL_FUNCTION_EX"}

_VARIABLES = {"LOAD_FAST", "LOAD_FAST_CHECK", "LOAD_DEREF", "LOAD_NAME", "LOAD_GLOBAL"}
_ATTRIBUTES = {"LOAD_ATTR", "LOAD_METHOD"}
_FILLERS = {"PUSH_NULL", "EXTENDED_ARG"}
# The context managers of these packages let every exception go on.
_PASSING = sys.stdlib_module_names - {"contextlib", "unittest"} | {"_io", "_thread", "hearsay"}
# What these have of compiled code lets the errors of what it calls go on.
_PLAIN_CALLERS = {
    "builtins",
    "functools",
    "_functools",
    "_contextvars",
    "collections",
    "operator",
    "_operator",
}
# The code of the functions that these make of a generator.
_DECORATED = {
    decorate(iter).__code__  # type: ignore[operator]
    for decorate in (contextlib.contextmanager, contextlib.asynccontextmanager)
}


def _effect(flow: Flow, index: int) -> int:
    one = flow.instructions[index]
    return dis.stack_effect(one.opcode, one.arg)


def _stores_to(flow: Flow, variable: str) -> list[int]:
    return [
        index
        for index, one in enumerate(flow.instructions)
        if one.opname.startswith("STORE_")
        and one.opname != "STORE_ATTR"
        and variable in (one.argval if isinstance(one.argval, tuple) else [one.argval])
    ]


def _is_bound_twice(frame: FrameType, flow: Flow, variable: str) -> bool:
    """Its present value is then no sign of an earlier one."""
    code, stores = frame.f_code, len(_stores_to(flow, variable))
    return stores + (variable in code.co_varnames[: code.co_argcount + code.co_kwonlyargcount]) > 1


def _is_settled(flow: Flow, load: int) -> bool:
    """Whether that loads a local variable which is given its value before, and in no loop."""
    load -= flow.names[load] == "PUSH_NULL"
    variable = flow.instructions[load].argval
    return flow.names[load] in ("LOAD_FAST", "LOAD_FAST_CHECK") and not any(
        store > load or any(to <= store <= at for at, to in flow.jumps.items())
        for store in _stores_to(flow, variable)
    )


def _head_of(frame: FrameType, flow: Flow, last: int, is_lasting: bool = False) -> object:
    """The value of the dotted name that the expression ending at `last` is, or calls."""
    first, depth, targets = last + 1, 0, set(flow.jumps.values())
    while depth < 1:
        first -= 1
        if first < 0 or first in flow.jumps or (first < last and first + 1 in targets):
            return UNKNOWN
        depth += _effect(flow, first)
    value, last_name, depth, index = UNKNOWN, None, 0, first
    while index <= last:
        name, operand = flow.names[index], flow.instructions[index].argval
        if name in _VARIABLES and value is UNKNOWN:
            if _is_bound_twice(frame, flow, operand):
                return UNKNOWN
            scopes = [frame.f_locals] * (name != "LOAD_GLOBAL")
            if name in ("LOAD_NAME", "LOAD_GLOBAL"):
                scopes += [frame.f_globals, frame.f_builtins]
            value = next((scope[operand] for scope in scopes if operand in scope), UNKNOWN)
        elif name in _ATTRIBUTES and value is not UNKNOWN:
            value = inspect.getattr_static(value, operand, UNKNOWN)
        elif name not in _FILLERS:
            break
        if name not in _FILLERS:
            last_name = operand
            if value is UNKNOWN:
                return UNKNOWN
        depth += _effect(flow, index)
        index += 1
    is_own_name = inspect.isroutine(value) and getattr(value, "__name__", "") == last_name
    if is_lasting and not (is_own_name or _is_settled(flow, index - 1)):
        return UNKNOWN
    # What is left must be the arguments of one call, with the name and its `self` below them.
    for argument in range(index, last):
        if depth < 2:
            return UNKNOWN
        depth += _effect(flow, argument)
    return value if index > last or (depth >= 2 and flow.names[last] in CALLS) else UNKNOWN


def callee_at(frame: FrameType, index: int, is_lasting: bool = False) -> object:
    """With `is_lasting`, only if the same call would find the same function again. That is taken to
    be so if it is called by its own name, or from a variable that cannot change."""
    flow = flow_of(frame.f_code)
    return _head_of(frame, flow, index, is_lasting) if flow.names[index] in CALLS else UNKNOWN


def only_argument_at(frame: FrameType, index: int) -> object:
    """The argument of the call there, or the function whose result it is."""
    flow = flow_of(frame.f_code)
    after = index - (flow.names[index - 1] == "PRECALL")
    if flow.instructions[index].arg != 1 or after in flow.jumps.values():
        return UNKNOWN
    return _head_of(frame, flow, after - 1)


def looped_over(frame: FrameType, offset: int) -> object:
    """The function whose result a loop asks for an item there."""
    flow = flow_of(frame.f_code)
    index = flow.index_of(offset)
    if flow.names[index - 2 : index + 1] == ["GET_ANEXT", "LOAD_CONST", "SEND"]:
        index -= 2
    index -= 1
    while flow.names[index] == "EXTENDED_ARG":
        index -= 1
    if flow.names[index] not in ("GET_ITER", "GET_AITER") or index in flow.jumps.values():
        return UNKNOWN
    return callee_at(frame, index - 1)


def iterated_at(frame: FrameType, index: int) -> object:
    """What a `for` loop over a plain name asks for an item there."""
    flow = flow_of(frame.f_code)
    if (
        flow.names[index - 1 : index + 1] != ["GET_ITER", "FOR_ITER"]
        or flow.names[index - 2] in CALLS
    ):
        return UNKNOWN
    return _head_of(frame, flow, index - 2)


def _package_of(value: object) -> str:
    return str(getattr(value, "__module__", None)).partition(".")[0]


def is_hearsays(value: object) -> bool:
    return _package_of(value) == "hearsay"


def may_dispatch(callee: object) -> bool:
    """Whether it is known to be compiled code that may catch the errors of what it calls."""
    if callee is UNKNOWN or isinstance(
        callee, (FunctionType, MethodType, staticmethod, classmethod, property, type)
    ):
        return False
    if isinstance(inspect.getattr_static(type(callee), "__call__", None), FunctionType):
        return False
    return _package_of(getattr(callee, "__objclass__", callee)) not in _PLAIN_CALLERS


def _lets_exceptions_pass(head: object, is_called: bool, method: str) -> bool:
    if is_called and not isinstance(head, type):
        if isinstance(head, FunctionType) and head.__code__ in _DECORATED:
            generator = getattr(vars(head).get("__wrapped__"), "__code__", None)
            is_generator = generator is not None and bool(flow_of(generator).yields())
            return is_generator and not flow_of(generator).catches_at_a_yield()
        return inspect.isroutine(head) and _package_of(head) in _PASSING - {"builtins"}
    kind = head if isinstance(head, type) and is_called else type(head)
    leave = inspect.getattr_static(kind, method, None)
    if isinstance(leave, FunctionType) and flow_of(leave.__code__).returns_nothing_true():
        return True
    return leave is not None and _package_of(kind) in _PASSING


def passing_blocks(frame: FrameType) -> frozenset[int]:
    """Where the function tells of an exception a context manager that is known to let it go on."""
    flow = flow_of(frame.f_code)
    return frozenset(
        told
        for entry, told in flow.with_blocks()
        if entry not in flow.jumps.values()
        and _lets_exceptions_pass(
            _head_of(frame, flow, entry - 1),
            flow.names[entry - 1] in CALLS,
            "__exit__" if flow.names[entry] == "BEFORE_WITH" else "__aexit__",
        )
    )
