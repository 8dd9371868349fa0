# Python confirms only on proof that the work was done

This was the rule up to 0.4.0. [Explicit settling](../python-settling.md) has replaced it.

The package used to look for signs of failure: a hook on `Thread._invoke_excepthook`, `Task.cancelled()`, and the code of
the signal handlers that were installed. Where it saw none, it confirmed. Each way to fail without that sign was a bug.

## The rule

- A `Place` is made at each receive: the handler, and the frames of the call. A frame that has ended still stands at its
  last instruction, so it has returned only if that is a return. An unknown instruction gives `unknown`.
- Another's receive or `close` confirms only if the handler has ended, all those frames have returned, and a task has not
  been cancelled since the receive.
- The handler's own `close` confirms only if no new exception is being handled, each of those frames is still running or has
  returned, and no frame that is new since is a signal handler's. This is settled at the call, not in the coroutine.
- Its own next receive confirms, unless an exception was caught by [a library](../bugs/fixed/python-other-pools-confirm.md) (a pool's job), or
  cancelled its task, or is still on its way, or was not an `Exception` and left the loop or is being handled, or the receive is in a signal
  handler. An error that the program catches
  itself must confirm: outcomes come in order, so the channel would otherwise get no more of them.
- The iterator of a `for` holds a native object that notes whether an exception is on its way when it is dropped. That
  finds `try: for m in worker: ... except KeyboardInterrupt: pass`, where no frame ends.
- A function that catches an exception itself keeps no trace of it. So its frame must stand where no way through an
  `except`, or through a `with` that may swallow, leads from the receive: see
  [python-catch-without-trace](../bugs/fixed/python-catch-without-trace.md).
- Word of a failure goes by the same tests, under a name for each handler (`Worker::call_as`).

A signal handler is known by its argument, which is its own caller's frame: the language promises that. If it has
dropped the argument, CPython still holds the tuple `(number, frame)`, which `gc.get_referrers` finds.

## Tried or weighed, and left

- "A thread's end confirms nothing" needs no frames, but makes every message of a thread-per-message program `unknown`.
- `GeneratorExit` in a generator cannot tell `break` from an exception.
- Following `f_back` only when asked loses the chain at a generator or coroutine, so the frames are listed at the call.
  Calls from the same frame share one list.
- Frames cannot be held weakly. They keep their variables, which may hold the worker. So they are dropped when the hand
  is empty, when the handler has ended, and at `close`, and an open that finds its name in use collects cycles once.

## What it cost

CPU time for each message of a backlog, before and after, in one run each on an overloaded host: `receive` 0.5 and 1.3 µs,
`for` 0.4 and 2.2, a receive in a helper function 0.5 and 6.2, `MANUAL` with its `confirm` 4.4 and 12, asyncio 1.3 and 2.8.

## Tests

`test_delivered_means_done` in tests/python/test_endings.py is a table of five kinds of handler, six endings, six closers
and two ways to read. 122 of its 360 rows were seen to fail before.
