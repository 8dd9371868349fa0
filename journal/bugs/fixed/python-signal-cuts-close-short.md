# Python: `close` in a signal handler fails under gevent, and `stop_receiving` in one aborts a `close` that is under way

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: P10, P11, P8, C9
- Test: `test_a_signal_handler_does_not_cut_a_close_short` and `test_a_signal_handler_can_close_from_gevents_hub` in tests/python/test_closing.py
- Cost: Other greenlets do not run while a signal handler waits in gevent's hub

## How it showed

Under gevent, `close` in a signal handler raised `BlockingSwitchOutError`. And a second SIGTERM, whose handler called
`stop_receiving`, ended a `close` with `Closed`.

## Cause

gevent's hub runs the handler, and cannot yield. `stop_receiving` refused a worker that had begun to close.

## Fix

Waits in the hub are native, or use the functions as they were before the patches. `stop_receiving` does nothing once
the worker is ending, as in C++. The test failed before and passes now. The script and its control hold.
