"""What a function calls or loops over at some instruction, as far as its variables show."""

from __future__ import annotations

import inspect
from itertools import dropwhile
from types import CodeType, FrameType, MemberDescriptorType

from ._expressions import Called, Expression, Inherited, Name, call_at, source_at
from ._flow import flow_of

UNKNOWN = object()


def stores_to(code: CodeType, variable: str) -> list[int]:
    return [
        index
        for index, one in enumerate(flow_of(code).instructions)
        if one.opname.startswith("STORE_")
        and one.opname != "STORE_ATTR"
        and variable in (one.argval if isinstance(one.argval, tuple) else [one.argval])
    ]


def is_bound_twice(code: CodeType, variable: str) -> bool:
    """Its present value is then no sign of an earlier one."""
    parameters = code.co_varnames[: code.co_argcount + code.co_kwonlyargcount]
    return len(stores_to(code, variable)) + (variable in parameters) > 1


def may_change(code: CodeType, name: Name) -> bool:
    """Whether the function may give the variable a value after it has loaded it there."""
    stores = stores_to(code, name.variable)
    return bool(stores) and not flow_of(code).reach(name.load, True).isdisjoint(stores)


def _inherited(frame: FrameType, attribute: str) -> object:
    code, values = frame.f_code, frame.f_locals
    if not code.co_argcount or stores_to(code, code.co_varnames[0]):
        return UNKNOWN
    kinds = type(values.get(code.co_varnames[0])).__mro__
    later = list(dropwhile(lambda kind: kind is not values.get("__class__"), kinds))[1:]
    return next((vars(kind)[attribute] for kind in later if attribute in vars(kind)), UNKNOWN)


def _attribute_of(owner: object, attribute: str) -> object:
    found = inspect.getattr_static(owner, attribute, UNKNOWN)
    if not isinstance(found, MemberDescriptorType) or isinstance(owner, type):
        return found
    try:
        return found.__get__(owner)  # One of its `__slots__`.
    except (AttributeError, TypeError):
        return UNKNOWN


def value_of(frame: FrameType, name: Expression) -> object:
    """What a name stands for now. No property is run to find that."""
    if isinstance(name, Inherited):
        return _inherited(frame, name.attribute)
    if not isinstance(name, Name) or is_bound_twice(frame.f_code, name.variable):
        return UNKNOWN
    load = flow_of(frame.f_code).names[name.load]
    scopes = [frame.f_locals] if load != "LOAD_GLOBAL" else []
    if load in ("LOAD_NAME", "LOAD_GLOBAL"):
        scopes += [frame.f_globals, frame.f_builtins]
    value = next((scope[name.variable] for scope in scopes if name.variable in scope), UNKNOWN)
    for attribute in name.attributes:
        if value is not UNKNOWN:
            value = _attribute_of(value, attribute)
    return value


def head_of(frame: FrameType, expression: Expression) -> object:
    """The value of the name that the expression is, or calls."""
    return value_of(frame, expression.callee if isinstance(expression, Called) else expression)


def callee_at(frame: FrameType, index: int, is_lasting: bool = False) -> object:
    """With `is_lasting`, only if the same call would find the same function again. That is taken to
    be so if it is called by its own name, or from a local variable that cannot change."""
    code = frame.f_code
    name = call_at(code, index).callee
    value = value_of(frame, name)
    if not is_lasting or not isinstance(name, Name):
        return value
    last_name = (name.variable, *name.attributes)[-1]
    if inspect.isroutine(value) and getattr(value, "__name__", "") == last_name:
        return value
    is_local = flow_of(code).names[name.load].startswith("LOAD_FAST") and not name.attributes
    return value if is_local and not may_change(code, name) else UNKNOWN


def only_argument_at(frame: FrameType, index: int) -> object:
    """The argument of the call there, or the function whose result it is."""
    arguments = call_at(frame.f_code, index).arguments
    is_only = len(arguments) == 1 and flow_of(frame.f_code).names[index] == "CALL"
    return head_of(frame, arguments[0]) if is_only else UNKNOWN


def looped_over(frame: FrameType, offset: int) -> object:
    """The function whose result a loop asks for an item there."""
    flow = flow_of(frame.f_code)
    index = flow.start_of_await(flow.index_of(offset))
    source = source_at(frame.f_code, index) if flow.is_loop(index) else None
    return value_of(frame, source.callee) if isinstance(source, Called) else UNKNOWN


def iterated_at(frame: FrameType, index: int) -> object:
    """What a `for` loop over a plain name asks for an item there."""
    is_loop = flow_of(frame.f_code).names[index] == "FOR_ITER"
    return value_of(frame, source_at(frame.f_code, index)) if is_loop else UNKNOWN
