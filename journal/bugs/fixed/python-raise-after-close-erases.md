# Python: an exception while acting on the failures read after `close` erases them, and the successor is not told

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: B4, P7, P1, M24
- Test: `test_word_of_a_failure_stays_until_it_is_dismissed` in tests/python/test_dismissing.py
- Cost: A program that reads failures after `close` and then calls `sys.exit` has its successor told again

## How it showed

A program closed, read its failures, and raised while it acted on them. The successor was told nothing.

## Cause

Destroying the closed handle answered for them unless a C++ exception was unwinding. Even then a successor in the same
process skipped them.

## Fix

By [the rule of proof](../../rules/python-proof-of-return.md). A handle that is destroyed over an exception, or by a named
task, sets them apart for any successor. Python destroys it in that way unless the reader's frames show an orderly end.
The test failed before and passes now. The script and its control hold.
