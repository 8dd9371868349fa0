# C++: a closed worker that `exit` destroys erases word of failures that nobody had acted on

- Rank: 1
- State: fixed
- Found by: the model that fixed the clients, from a lead
- Promises: M3
- Test: `Outcomes.AFailureIsToldOnceToEachIncarnationUntilItIsDismissed` in tests/runtime/outcomes_test.cpp. [Only `dismiss` ends the word now](../../confirming.md)
- Cost: after an `exit` other than `main`'s return, the successor is told again

## How it showed

A program closed, read `outcomes`, and called `exit` before it acted. Its worker was a static object. The next incarnation was told nothing.

## Cause

The destructor looked for an exception, but not for an exit or a signal, as `close` does.

## Fix

Both now make the same test.

That caused [gevent-dropped-worker-segfaults](gevent-dropped-worker-segfaults.md).
