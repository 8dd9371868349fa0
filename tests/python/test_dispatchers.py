"""An error counts as dealt with if the program caught it, and not if a loop written in C did."""

import asyncio
import contextlib
import contextvars
import ctypes
import functools
import itertools
import operator
import sys
import types

import pytest
from conftest import PATIENCE, fates, in_event_loop

from hearsay import AsyncWorker, Fate

pytestmark = pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")

# What `ctypes` makes of a callback prints its error and goes on, as the loops of GLib and Qt do.
in_c = ctypes.CFUNCTYPE(None)


def fates_after(statement, w0, w1, error):
    """The statement runs under a `try`, handles one message, and is followed by a receive."""

    def step(*_):
        w1.receive(PATIENCE)
        if error:
            raise error

    def steps():
        yield step()

    def logged(function):
        def wrapper(*arguments, **options):
            with contextlib.suppress(LookupError):
                function(*arguments, **options)

        return wrapper

    class Job:
        def __call__(self):
            step()

        def __enter__(self):
            step()

        def __exit__(self, *_):
            pass

        def __iter__(self):
            yield step()

        def run(self, *_, **__):
            step()

        @staticmethod
        def run_static():
            step()

        @property
        def result(self):
            step()

        @property
        def loop(self):
            return dispatch

    class Heir(Job):
        def run(self):
            with contextlib.suppress(LookupError):
                super().run()

    class Slotted:
        __slots__ = ["job"]

    slotted = Slotted()
    slotted.job = Job()

    class Made:
        def __init__(self):
            step()

    dispatch, dispatch_with = in_c(step), ctypes.CFUNCTYPE(None, ctypes.py_object)(step)

    class Compiled:
        __init__ = staticmethod(dispatch)
        run = classmethod(dispatch_with)

    names = {
        "__name__": __name__,
        "contextlib": contextlib,
        "itertools": itertools,
        "operator": operator,
        **locals(),
        "job": Job(),
        "managed": contextlib.contextmanager(steps),
        "context": contextvars.Context(),
        "bound_step": functools.partial(step, 1),
        "bound_dispatch": functools.partial(dispatch),
        "method": types.MethodType(dispatch_with, 1),
        "drive": in_c(steps().__next__),
        # An extension's type has this module unless it names another.
        "nameless": type("Loop", (), {"__module__": "builtins", "__call__": dispatch})(),
    }
    body = statement.replace("\n", "\n  ")
    exec(f"def consume():\n try:\n  {body}\n except LookupError: pass\n w1.try_receive()", names)
    w0.send(1, b"")
    names["consume"]()
    w1.close(0)
    return fates(w0)


@pytest.mark.parametrize(
    "statement",
    [
        "dispatch()",
        "[dispatch][0]()",
        "(lambda: dispatch)()()",
        "(dispatch if w1 else step)()",
        "(lambda: step)() and dispatch()",
        "{0: dispatch}.get(0, step)()",
        "(w1 and dispatch or step)(*([] if w1 else ()))",
        "run = step\nrun = dispatch\nrun()",
        "for run in (dispatch, step):\n if run is dispatch: run()",
        "bound_dispatch()",
        "method()",
        "job.loop()",
        "Compiled()",
        "Compiled.run()",
        "nameless()",
        "context.run(dispatch)",
        "operator.call(dispatch_with, step)",
        "drive()",
        "for _ in iter(dispatch, None): pass",
        "list(iter(drive, None))",
    ],
)
def test_an_error_that_a_loop_in_c_has_caught_is_not_dealt_with(w0, w1, statement):
    assert fates_after(statement, w0, w1, LookupError) == [Fate.UNKNOWN]


@pytest.mark.parametrize("statement", ["dispatch()", "[dispatch][0]()", "bound_dispatch()"])
def test_a_callback_that_returns_to_a_loop_in_c_is_done(w0, w1, statement):
    assert fates_after(statement, w0, w1, None) == [Fate.DELIVERED]


@pytest.mark.parametrize(
    "statement",
    [
        "step()",
        "step(*[1], **{})",
        "logged(step)()",
        "job()",
        "job.run(1, key=2)",
        "job.run_static()",
        "job.result",
        "job.run(1 if w1 else 2, w1 and 3, *[], key=w1 or 4)",
        "slotted.job.run(*[])",
        "with contextlib.nullcontext(): pass\nmade = [job][0]\nmade.run(*[])",
        "Heir().run()",
        "Made()",
        "bound_step()",
        "context.run(step, 1)",
        "for _ in [1]:\n run = job.run\n run()",
        "for _ in [1]:\n each = Job()\n each.run()",
        "with job: pass",
        "with managed(): pass",
        "for _ in job: pass",
        "for _ in steps(): pass",
        "for _ in [1]:\n source = steps()\n for _ in source: pass",
        "for _ in enumerate(steps(), start=1): pass",
        "for _ in zip(range(3), itertools.islice(steps(), 3)): pass",
        "for _ in map(step, [1]): pass",
        "for _ in (step() for _ in [1]): pass",
        "[0 for _ in steps()]",
        "list(step() for _ in [1])",
        "next(steps())",
    ],
)
def test_an_error_that_has_reached_the_program_is_dealt_with(w0, w1, statement):
    assert fates_after(statement, w0, w1, LookupError) == [Fate.DELIVERED]


@pytest.mark.parametrize("statement", ["[step][0]()", "for run in [step]: run()"])
def test_only_some_interpreters_show_that_an_unnamed_function_is_no_loop(w0, w1, statement):
    fate = Fate.DELIVERED if sys.version_info < (3, 13) else Fate.UNKNOWN
    assert fates_after(statement, w0, w1, LookupError) == [fate]


@pytest.mark.parametrize("way", ["call", "variable", "wait_for", "async for", "async with", "in C"])
@in_event_loop
async def test_the_same_holds_of_what_a_task_awaits(fleet, w0, way):
    async def step():
        await worker.receive()
        raise LookupError

    async def steps():
        yield await step()

    def drive():
        step().send(None)

    class Compiled:
        __await__ = staticmethod(functools.partial(iter, in_c(drive), None))

    managed = contextlib.asynccontextmanager(steps)
    async with AsyncWorker(fleet, "w1") as worker:
        w0.send(1, b"")
        while not worker.stats().unread:
            await asyncio.sleep(0.005)
        try:
            if way == "call":
                await step()
            elif way == "variable":
                stepping = step()
                await stepping
            elif way == "wait_for":
                await asyncio.wait_for(step(), PATIENCE)
            elif way == "async for":
                async for _ in steps():
                    pass
            elif way == "async with":
                async with managed():
                    pass
            else:
                await Compiled()
        except LookupError:
            pass
        worker.try_receive()
    assert fates(w0) == [Fate.UNKNOWN if way == "in C" else Fate.DELIVERED]
