# Python, `INDIVIDUAL`: `close` gives a handler on another thread no time to confirm

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: C10, P1
- Test: `test_close_gives_a_handler_time_to_confirm` in tests/python/test_closing.py
- Cost: a `close` with any message unconfirmed takes a second, if its timeout allows

## How it showed

`confirm` raised `Closed` 0.2 s after `close` began, and the handled message ended `unknown`.

## Cause

This mode keeps no hands, so there was never anyone to wait for.

## Fix

It waits while fewer messages have been confirmed than received.
