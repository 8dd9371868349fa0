# In Python, an iterator over a log ends as if complete after a timeout

- Rank: 1
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

Promise J1: a read that reaches its end gave exactly one commit's records. J5 and logs.md: after `timed_out`, "Nothing is lost: call again".
`LogStream`: "They are a whole state only once a loop has ended by itself."

Steps: a program reads a saved log of 300,000 records through one iterator, and tries again after a timeout: `for row in rows` with
`rows = map(int, log)`, and in asyncio `await anext(records)` under `asyncio.timeout`. Its agent is paused in the middle, until the first timeout.
The read must go on, or raise. It ends as if the log were over, with a part of the state. CONTROL=1 leaves out the pause.

## Cause

Cause (read): python/hearsay/_log.py: `LogStream.__iter__` and `__aiter__` are generators, which any exception (TimedOut, a cancellation) ends for
good, so the next step says StopIteration. `Messages` and `AsyncMessages` are classes for just this reason.
