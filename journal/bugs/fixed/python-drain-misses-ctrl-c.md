# Python: a drain confirms the message that Ctrl-C interrupted, if that became an error or a signal handler began the drain

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), breaking fixes
- Promises: B4, P13
- Test: `test_a_drain_confirms_nothing_that_ctrl_c_cut_short` in tests/python/test_settling.py
- Cost: whoever calls `stop_receiving`, each message in hand to which a caught Ctrl-C could have led ends `unknown`

## How it showed

`except KeyboardInterrupt: raise Shutdown`, or a signal handler that called `stop_receiving` and raised, was followed by a drain. The sender was told `delivered`.

## Cause

A way ended at a clause for errors even if it had been through one for Ctrl-C. And only the message of the caller of `stop_receiving` was checked, and not if a signal handler was the caller.

## Fix

A way that has been through a place that may take an interruption counts wherever it goes. Every other message in hand is checked at its handler's next receive. Three rows failed before.
What is left is [python-callee-catches-ctrl-c](python-callee-catches-ctrl-c.md).
