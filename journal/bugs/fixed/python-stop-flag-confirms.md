# Python: a Ctrl-C that only sets a flag has its message confirmed, if a generator tests the flag

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), fixes to the clients
- Promises: P13, M3
- Test: went with [the inference](../../python-settling.md)
- Cost: a `try` in a loop over a generator, leaves the last message `unknown`

## How it showed

`for m in jobs(w)`, with `except KeyboardInterrupt: stop = True` in its body, ended `delivered`. So did the last round of `islice(worker, n)`, and a `try` after it.

## Cause

The fix of [python-catch-without-trace](python-catch-without-trace.md) took coming round to the same call for another receive. But the message is still in hand, so no receive was made.

## Fix

A way ends only at a call that is known to be the worker's own. At a `for` over it, the way goes on by the loop's end.

With only that, `try: handle_one()` in a loop always left its last message `unknown`, which a test caught. So to call again, with no exception on the way, a plain function that received and returned still counts as being done. That is wrong for a function that receives in one call and handles in the next.
