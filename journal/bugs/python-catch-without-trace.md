# Python: an exception that is caught in the function that called `receive` may leave no trace, and an orderly `close` then confirms

- Rank: 1
- State: open
- Found by: the model that fixed the clients
- Promises: P13, M3
- Test: two rows of `test_delivered_means_done` in tests/python/test_endings.py, expected to fail
- Cost: none

## How it showed

`try: while not stop: handle(worker.receive())`, with `except KeyboardInterrupt: pass` and then the end of `with`.
Ctrl-C in mid-job gives `delivered`. C++ has the same with a `catch` that is followed by `close`.

## Cause

The function that called `receive` catches the exception, and then stands where it could also have come without one.

## Fix

[The rule of proof](../rules/python-proof-of-return.md) closes this for a `for` over the worker, for an exception that
ends a function, and where only an exception leads on. What is left cannot be told from an orderly stop by anything that
CPython 3.11 keeps. To call both `unknown` would fail the last message of every orderly stop of such a program. From
3.12 on, `sys.monitoring` could see the exception: that was not tried. The manual names the case, and `MANUAL` avoids
it.
