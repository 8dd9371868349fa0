# Python: a callback that raised has its message confirmed, if the loop that caught the error is written in C

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: B4, P13
- Test: went with [the inference](../../python-settling.md)
- Cost: an error that the program catches does not count as dealt with unless the function that raised is shown to have been run directly

## How it showed

A callback of GLib's loop raised. Its next receive confirmed the message.

## Cause

Compiled code has no frame, so the next frame out, which was the program's, passed for the catcher.

## Fix

The first fix asked that this frame stand where a catch could have led, and not be *known* to have called compiled code. That still took a lack of signs
for proof. It let through a loop that was called by an expression, a `partial`, a property, a method, a constructor or `Context.run`, one that was iterated or awaited, and any that drove a generator.
14 rows of the new test failed on 3.11, and 15 on 3.13.

Now the frame must be shown to have run the very code that raised (python/hearsay/_callees.py):

- Before 3.13, a frame that has called Python directly stands at the end of the call's cache, and one that has called C at its start.
- Otherwise a name in the expression must lead to that code: as a function, a method, a generator, a coroutine or an object's special method, and through nothing but a short list of built-in functions.
  A variable that the function changes counts only by what is assigned to it.

Names are looked up when the next receive asks, since to do so at each receive would cost tens of microseconds. So the rule takes for granted that an attribute or a global has not been changed meanwhile
from a compiled loop to the very callback that failed in it.

The old reader of operands took `f()()` and `[f][0]()` for calls of `f` on 3.11 and 3.12. One pass over the bytecode has replaced it (`_expressions.py`). On each of 3.11 to 3.13 it agreed with the syntax tree
on all of the 29,000 or more calls that it could name in the standard library's top-level modules and asyncio.

On 3.13, `for job in jobs: job()` and `handlers[kind]()` prove nothing, so an error of a job that itself receives leaves its message `unknown`. The pool of tests/python/test_libraries.py was such a loop,
and now passes each job to a function. Only CPython's private frame structure would tell there, and the module is built for the stable ABI. `sys.monitoring` would slow every exception of the program.
