# Under gevent, the wait after a Ctrl-C can fail with a `gevent.Timeout` that nobody set

- Rank: 2
- State: fixed
- Found by: a fixer (a model), as a test that failed in 2 of 9 runs
- Promises: P8
- Test: `test_ctrl_c_leaves_no_timeout_of_gevents_to_strike_the_next_wait`
- Cost: none

## How it showed

`test_with_greenlets` interrupts a send after 50 ms, just as one of its slices of 10 ms ends. The next send then raised that slice's timeout, which is no `Exception`.

## Cause

gevent's `poll` ends by a timer that throws into the greenlet. From the traceback: if Ctrl-C comes as that is due, the hub throws `KeyboardInterrupt` first, and the timeout once the greenlet next yields.

## Fix

A slice waits on one of gevent's `Waiter`s, to which a late switch does nothing.
