# Python: `Watch.next` in a forked child raises ValueError, not Forked

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), leads
- Promises: C13, P1
- Test: `test_a_watch_in_a_forked_child_says_whose_it_is` in tests/python/test_queries.py
- Cost: none

## How it showed

`Watch.next` in a forked child raised `ValueError` about a negative descriptor.

## Cause

It polled `fileno()`, which is -1 in a child.

## Fix

Both of its waits raise `Forked` on that. The test failed before and passes now. The script and its control hold.
