# Python: a blocking `send` that succeeds is counted as refused

- Rank: 3
- State: open
- Found by: an independent tester (a model), clients
- Promises: C24, P1
- Test: tests/bugs/python-waits-count-as-refusals.sh, expected to fail
- Cost: none

## How it showed

40,000 blocking sends all succeeded, and `stats().refused` was 49 to 179.

## Cause

Python waits in slices, so as to handle signals, and the library counts each slice that finds no room.

## Fix

Not tried. It takes a way for a binding to say that it will try again, which the C API lacks.
