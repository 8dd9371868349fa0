# Python: an exception that is caught in the function that called `receive` may leave no trace, and an orderly `close` then confirms

- Rank: 1
- State: fixed
- Found by: the model that fixed the clients
- Promises: P13, M3
- Test: `test_delivered_means_done` in tests/cli/test_endings.py
- Cost: where a catch could have led to the `close`, an orderly stop leaves the last message `unknown` unless the program confirms it

## How it showed

`try: while not stop: handle(worker.receive())`, with `except KeyboardInterrupt: pass` and then the end of `with`.
Ctrl-C in mid-job gives `delivered`. C++ has the same with a `catch` that is followed by `close`.

## Cause

The function that called `receive` catches the exception, and then stands where it could also have come without one.

## Fix

[The rule of proof](../../rules/python-proof-of-return.md) had asked whether a plain way leads to where the frame stands. It
now asks whether any way through a catch does. That took the guess out, and these keep ordinary loops sure:

- The call that gave the message is known to have returned, and instructions that only move values cut no work short. So
  `try: m = worker.receive(1)` with `except TimedOut: continue` leaves no doubt.
- A way that comes round to the same receive again ends there, since the message would no longer be in hand.
- The iterator of a `for` notes where each frame stood when it was dropped with no exception. Only ways through that
  point count, so a `try` around the whole loop leaves no doubt after a `break`.
- A `with` block may swallow, unless its manager is found by name and shown not to: by an `__exit__` that returns only
  false constants, by a generator that cannot return after a throw, or by coming from Hearsay or from the standard
  library outside `contextlib` and `unittest`. Without this, `with w0, w1:` would never confirm for `w0`.

Weighed, and left:

- `sys.monitoring` sees every catch, but only from 3.12 on, and Debian 12 has 3.11. It would be a second mechanism.
- `sys.settrace` works on 3.11, but slows all of the thread's code, and fights with debuggers and coverage.
- A marker set as the exception in hand would show in users' tracebacks, and a catch restores it unchanged.

`through_a_context_manager` expected `delivered` of a loop whose every round ran under `suppress`. An error in its last
round would have been `delivered` too, which is this bug. Its two rounds are now written out, and only the first suppresses.
The table's task rows had an `except` in every row that re-raised in most. It is now only in the rows that catch. No row's
expected outcome changed, but only because their programs did: as they were, those seven orderly cases now end `unknown`. The old programs are back beside the new,
as the kind `task that may catch` and `test_a_loop_that_suppresses_in_every_round_leaves_its_last_in_doubt`. They assert that `delivered` means done.

C++ cannot look at its callers. There a `close` after the `catch` block has ended is the program's own word, as the next
`receive` is, and the manual says so.
