# Python: a consumer that catches its cancellation or a Ctrl-C, and then drains its queue, has the interrupted message confirmed

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: B4, P13
- Test: `test_a_drain_confirms_nothing_that_ctrl_c_cut_short` in tests/python/test_settling.py
- Cost: before Python 3.13, a failed `TaskGroup` counts as a cancellation, so its message needs `confirm`. So does the last message before a `stop_receiving` to which a caught Ctrl-C could have led

## How it showed

Ctrl-C cancelled a task in mid-job. It left its `except` block, called `stop_receiving` and drained the queue. The sender was told `delivered`.

## Cause

`close` asked whether the task's count of cancellations had risen, and the next receive did not.

## Fix

Every receive asks too. A cancellation that is withdrawn, as by `asyncio.timeout`, or that has yet to reach the task's code, does not count.

Before 3.13, a `TaskGroup` whose child fails cancels its parent and may never withdraw that. Nothing is left to tell it from a real cancellation that the handler swallowed, short of wrapping the task's `cancel`.
So that message stays unconfirmed. `test_an_earlier_cancellation_spoils_nothing` had expected it to be delivered. It now confirms that one, and still shows that later messages are not spoilt.

The blocking twin, a caught `KeyboardInterrupt`, leaves no count. There `stop_receiving` applies [the test of `close`](python-catch-without-trace.md), but leaves out the `except` clauses that take only errors.
To apply it at every receive would leave each message of `while True: try: handle(receive()) except KeyboardInterrupt: ...` in doubt, since both ways come to the same instruction.
A Ctrl-C that is caught and followed by a plain receive thus counts as dealt with, like any error, and the manual says so. Six rows failed before.
