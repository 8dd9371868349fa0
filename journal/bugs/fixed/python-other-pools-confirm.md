# Python: the next job of another library's pool confirms the message that the last job raised in

- Rank: 1
- State: fixed
- Found by: the model that fixed the clients, from a lead
- Promises: P13, M3
- Test: went with [the inference](../../python-settling.md)
- Cost: an error that a package from another folder catches, such as a retry decorator's, leaves the message `unknown`

## How it showed

A job received a message and raised. A pool that was not the standard library's or gevent's caught the error, and ran the
next job on the same thread. Its receive made the first message `delivered`.

## Cause

An error that the program catches itself counts as dealt with. Whatever was not on a list of runners was taken for the program.

## Fix

The test is now the other way round: the catcher must be shown to be the program's. That is the main script, the package
that called `receive`, or code that was imported from the same folder as either, unless all installed packages share it.
Four rows of the test failed before.

A run by hand with the pools of Twisted and AnyIO gave `delivered` on 0.3.0, and `unknown` now. So did a Trio task that still
worked on its message when another received.

A pool that is copied in beside the program's modules cannot be told from the program. To count only the calling package
would hold back a channel's outcomes whenever `service.py` catches an error of `consumer.py`.
