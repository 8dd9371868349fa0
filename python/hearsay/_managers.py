"""Which `with` blocks are known to swallow no exception."""

from __future__ import annotations

import contextlib
import inspect
import sys
from types import FrameType, FunctionType

from ._expressions import Called, source_at
from ._flow import flow_of
from ._operands import head_of
from ._packages import home_of

# The context managers of these packages let every exception go on.
_PASSING = sys.stdlib_module_names - {"contextlib", "unittest"} | {"_io", "_thread", "hearsay"}
# Samples of the functions that these make of a generator, and the classes of what those return.
_SAMPLES = [
    decorate(iter)  # type: ignore[operator]
    for decorate in (contextlib.contextmanager, contextlib.asynccontextmanager)
]
GENERATORS_MANAGERS = [type(sample(())) for sample in _SAMPLES]


def is_made_by_contextlib(function: object) -> bool:
    return isinstance(function, FunctionType) and any(
        function.__code__ is sample.__code__ for sample in _SAMPLES
    )


def _lets_exceptions_pass(head: object, is_called: bool, method: str) -> bool:
    if is_called and not isinstance(head, type):
        if is_made_by_contextlib(head):
            generator = getattr(vars(head).get("__wrapped__"), "__code__", None)
            is_generator = generator is not None and bool(flow_of(generator).yields())
            return is_generator and not flow_of(generator).catches_at_a_yield()
        return inspect.isroutine(head) and home_of(head) in _PASSING - {"builtins"}
    kind = head if isinstance(head, type) and is_called else type(head)
    leave = inspect.getattr_static(kind, method, None)
    if isinstance(leave, FunctionType) and flow_of(leave.__code__).returns_nothing_true():
        return True
    return leave is not None and home_of(kind) in _PASSING


def passing_blocks(frame: FrameType) -> frozenset[int]:
    """Where the function tells of an exception a context manager that is known to let it go on."""
    flow = flow_of(frame.f_code)
    return frozenset(
        told
        for entry, told in flow.with_blocks()
        if _lets_exceptions_pass(
            head_of(frame, manager := source_at(frame.f_code, entry)),
            isinstance(manager, Called),
            "__exit__" if flow.names[entry] == "BEFORE_WITH" else "__aexit__",
        )
    )
