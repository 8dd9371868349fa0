# Python: a generator or helper that closes the worker confirms the message that was interrupted in its caller

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: B4, P13
- Test: went with [the inference](../../python-settling.md)
- Cost: a loop that catches errors, over a source that closes the worker, leaves its last message `unknown` unless it confirms

## How it showed

A generator owned the worker, and its reader caught a Ctrl-C and set the flag that ended it. The message was `delivered`.

## Cause

A frame that stood at the same instruction as at the receive was taken not to have moved. It had gone round its loop, through the `except`.

## Fix

Only the frames around a plain function that still runs are known not to have moved. For the others, a way through a catch back to the same call counts like any other.
Word of a failure goes by the same test. Four rows failed before.
