# In Python, an iterator over a log ends as if complete after a timeout

- Rank: 1
- State: fixed
- Found by: an independent tester (a model)
- Test: `test_an_iterator_goes_on_after_a_timeout`, `test_an_iterator_goes_on_after_a_cancellation`, `test_a_snapshots_iterator_keeps_raising`, `test_a_cancelled_snapshots_iterator_keeps_raising`
- Cost: none

## How it showed

Promise J1: a read that reaches its end gave exactly one commit's records. J5 and logs.md: after `timed_out`, "Nothing is lost: call again". `LogStream`: "They are a whole state only once a loop has ended by itself."

Steps: a program reads a saved log of 300,000 records through one iterator, and tries again after a timeout: `for row in rows` with `rows = map(int, log)`, and in asyncio `await anext(records)` under `asyncio.timeout`. Its agent is paused in the middle, until the first timeout. The read must go on, or raise. It ends as if the log were over, with a part of the state.

## Cause

`__iter__` and `__aiter__` were generators, which any exception ends for good, so the next step said `StopIteration`. Those of `Snapshot` were too.

## Fix

All four are classes. A log's goes on after any exception. A snapshot's keeps raising, since making a `State` runs Python code, in which a handler may drop it.

The log is not its own iterator, as a file is: `yield from log` would then close it when its generator is dropped.

Each test that is named above was seen to fail on 0b717b7d.
