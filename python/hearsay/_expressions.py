"""The expressions that a function's bytecode works out, as far as they are names and calls."""

from __future__ import annotations

import dis
import functools
from itertools import takewhile
from types import CodeType
from typing import NamedTuple, TypeAlias

from ._flow import ATTRIBUTES, CALLS, flow_of


class Name(NamedTuple):
    """A variable, with the attributes that follow it."""

    load: int  # The position of the instruction that loads it.
    variable: str
    attributes: tuple[str, ...] = ()


class Called(NamedTuple):
    callee: Expression
    arguments: tuple[Expression, ...]


class Listed(NamedTuple):
    """A tuple that is written out."""

    items: tuple[Expression, ...]


class Computed(NamedTuple):
    """By an operator. With no operands, it is a number that is written out."""

    operands: tuple[Expression, ...]


class Inherited(NamedTuple):
    """An attribute of `super()`."""

    attribute: str


# Code stands for a function that is made on the spot, and None for all that is not understood.
Expression: TypeAlias = Name | Called | Listed | Computed | Inherited | CodeType | None

# The empty one of the two places below a call's arguments.
_NULL = Name(-1, "")
_VARIABLES = {"LOAD_FAST", "LOAD_FAST_CHECK", "LOAD_DEREF", "LOAD_NAME", "LOAD_GLOBAL"}
_FILLERS = {"EXTENDED_ARG", "KW_NAMES", "NOP", "PRECALL"}
# How the names begin of instructions that at most drop the top of the stack.
_DROPS = ("POP_TOP", "POP_JUMP", "JUMP")
_TAKERS = {
    *("GET_ITER", "GET_AITER", "GET_YIELD_FROM_ITER", "GET_AWAITABLE"),
    *("BEFORE_WITH", "BEFORE_ASYNC_WITH"),
}
# These stand between a loop and its source, those of the second line only in a comprehension.
_BEFORE_A_LOOP = {
    *("GET_ITER", "GET_AITER", "EXTENDED_ARG"),
    *("LOAD_FAST_AND_CLEAR", "SWAP", "BUILD_LIST", "BUILD_SET", "BUILD_MAP"),
}


def _step(stack: list[Expression], index: int, one: dis.Instruction) -> None:
    def pop(count: int) -> list[Expression]:
        return [stack.pop() if stack else None for _ in range(count)][::-1]

    name, operand = one.opname, one.argval
    effect = dis.stack_effect(one.opcode, one.arg)
    if name == "PUSH_NULL":
        stack.append(_NULL)
    elif name in _VARIABLES:
        stack += [_NULL] * (effect - 1) + [Name(index, operand)]
    elif name == "LOAD_FAST_LOAD_FAST":
        stack += [Name(index, variable) for variable in operand]
    elif name == "LOAD_SUPER_ATTR":
        del stack[-3:]
        has_arguments = (one.arg or 0) & 2
        stack += [_NULL] * (effect + 2) + [None if has_arguments else Inherited(operand)]
    elif name in ATTRIBUTES:
        (owner,) = pop(1)
        known: Expression = None
        if isinstance(owner, Name):
            known = owner._replace(attributes=(*owner.attributes, operand))
        elif isinstance(owner, Called) and isinstance(owner.callee, Name):
            if owner.callee[1:] == ("super", ()) and not owner.arguments:
                known = Inherited(operand)
        stack += [_NULL] * effect + [known]
    elif name in CALLS:
        taken = pop(operand + 2 if name == "CALL" else 1 - effect)
        callee, *arguments = (each for each in taken if each is not _NULL)
        stack.append(Called(callee, tuple(arguments)))
    elif name == "BINARY_OP":
        stack.append(Computed(tuple(pop(2))))
    elif name == "LOAD_CONST" and type(operand) in (int, float):
        stack.append(Computed(()))
    elif name == "BUILD_TUPLE":
        stack.append(Listed(tuple(pop(operand))))
    elif name in ("MAKE_FUNCTION", "SET_FUNCTION_ATTRIBUTE"):
        stack.append(pop(1 - effect)[-1])
    elif effect == 1 and name.startswith(("LOAD_CONST", "LOAD_CLOSURE", "BUILD_")):
        stack.append(operand if isinstance(operand, CodeType) else None)
    elif name.startswith(_DROPS):
        pop(-dis.stack_effect(one.opcode, one.arg, jump=False))
    elif name == "SWAP":
        stack.clear()
    else:  # It may have replaced the value that it leaves on top, and those that it adds.
        stack += [None] * (len(pop(1 + max(0, -effect))) + effect)


def _common_to(stacks: list[list[Expression]]) -> list[Expression]:
    levels = zip(*(stack[::-1] for stack in stacks))
    return [first if all(one is first for one in rest) else None for first, *rest in levels][::-1]


@functools.lru_cache(maxsize=256)
def _results_of(code: CodeType) -> list[Expression]:
    flow = flow_of(code)
    stack: list[Expression] = []
    results: list[Expression] = []
    arrivals: dict[int, list[list[Expression]]] = {}  # The stacks that jumps bring.
    for index, one in enumerate(flow.instructions):
        if index in flow.meetings:
            ways = arrivals.pop(index, []) + [stack] * flow.goes_on(index - 1)
            stack = [] if index in flow.reentries else _common_to(ways)
        if index in flow.jumps:
            effect = dis.stack_effect(one.opcode, one.arg, jump=True)
            kept = stack[: effect or None] if one.opname.startswith(_DROPS) else []
            arrivals.setdefault(flow.jumps[index], []).append(kept)
        if one.opname not in _FILLERS:
            _step(stack, index, one)
        results.append(stack[-1] if stack else None)
    return results


def result_at(code: CodeType, index: int) -> Expression:
    """What the instruction at that position leaves on top of the stack."""
    return _results_of(code)[index]


def made_at(code: CodeType, index: int) -> Expression:
    """The same, if the instruction has worked that out and done nothing else."""
    name = flow_of(code).names[index]
    return result_at(code, index) if name in (*CALLS, *ATTRIBUTES, "BINARY_OP") else None


def operand_at(code: CodeType, index: int) -> Expression:
    """What it finds there. Where ways meet, that is not known."""
    return None if index < 1 or index in flow_of(code).meetings else result_at(code, index - 1)


def call_at(code: CodeType, index: int) -> Called:
    """One of nothing known, if that instruction is no call."""
    result = result_at(code, index) if flow_of(code).names[index] in CALLS else None
    return result if isinstance(result, Called) else Called(None, ())


def source_at(code: CodeType, index: int) -> Expression:
    """What is looped over, awaited or entered there."""
    flow = flow_of(code)
    names, index = flow.names, flow.start_of_await(index)
    if flow.is_loop(index):
        for earlier in takewhile(lambda at: names[at] in _BEFORE_A_LOOP, range(index)[::-1]):
            index = earlier if names[earlier] in _TAKERS else index
    return operand_at(code, index) if names[index] in _TAKERS else None
