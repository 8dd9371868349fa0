# asyncio: one task's `close` erases the word of a failure that another task has in hand

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: B4, P15
- Test: `test_word_of_a_failure_stays_until_it_is_dismissed` in tests/python/test_dismissing.py
- Cost: none

## How it showed

One task had a failure in hand, another closed, and the process died. The successor was told nothing.

## Cause

All tasks shared their thread's name.

## Fix

Mended with [python-task-erases-failures](python-task-erases-failures.md). The test failed before and passes now. The
script and its control hold.
