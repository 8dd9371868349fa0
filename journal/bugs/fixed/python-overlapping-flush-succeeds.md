# Python: of several threads waiting in `flush` for a message that fails, one sometimes returns normally

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: M38, P11, P19
- Test: `test_every_thread_that_waits_for_a_message_which_fails_is_told` in tests/python/test_closing.py
- Cost: none

## How it showed

Of eight threads that waited in `flush` for a message which failed, about one in a hundred returned normally.

## Cause

Python counted failed flushes itself, and a thread could finish between another's native call and its counting.

## Fix

The count is gone, since [a repeated flush now keeps failing](flush-first-overlap-succeeds.md). A flush passes over only
the failure that one had already raised when it began. The test failed before and passes now. The script and its control
hold.
