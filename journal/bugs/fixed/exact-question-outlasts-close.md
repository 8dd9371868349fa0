# `freshest_exact` goes on waiting when another thread closes its worker

- Rank: 3
- State: fixed
- Found by: reading
- Promises: M21
- Test: `test_a_close_ends_an_exact_question` in tests/python/test_signals.py
- Cost: none

## How it showed, and its cause

With the agent paused, the call outlasted `close`, and failed with `no_agent` a second later. It polls the view as the other questions do, and those go on working after a close.

## Fix

It fails with `closed` if the worker closes during the call. One that begins after the close is still answered, as it was in the last release. The test failed without the fix.
