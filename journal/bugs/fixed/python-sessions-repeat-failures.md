# Python: in a retry loop of sessions, failures that were read after `close` are told again to every later session

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), breaking fixes
- Promises: P8, M2
- Test: went with [the inference](../../python-settling.md)
- Cost: none

## How it showed

Four sessions that each had one failure were told of 1, 2, 3 and 4. This came with the fix of [python-close-in-same-call-confirms](python-close-in-same-call-confirms.md).

## Cause

The loop's frame stood at the same call, and a way led there through its `except` by an error of the next session.

## Fix

For word that was read after closing, a way ends where it comes to that call again with no exception. A catch around work that follows the session still keeps the word. The test failed before.
