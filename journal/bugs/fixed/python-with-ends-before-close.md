# Python: `with` ends normally, with messages undelivered, when another task or thread began the `close` that ended the loop

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: P6, P9, P10
- Test: `test_with_raises_the_verdict_of_the_close_that_ended_its_loop` in tests/python/test_closing.py
- Cost: A second `close` waits while the first is under way

## How it showed

Another task or thread began the `close` that ended the loop. `with` returned at once, and the program exited with 0
while its message was undelivered.

## Cause

A second `close` did nothing, even while the first was still flushing.

## Fix

The first `close` makes a `Closure` and leaves its verdict there, also if it is cancelled. Any other waits for that,
unless it is a signal handler that stands in its way. `with` also raises the verdict of one that is over, unless the
same handler has had it. The test failed before and passes now. The script and its control hold.
