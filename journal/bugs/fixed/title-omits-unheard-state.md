# The tab's title said that all was well while a worker's state was unheard

- Rank: 2
- State: fixed
- Found by: an independent tester (a model)
- Promises: B9
- Test: `test_the_title_tells_of_unheard_state` in tests/http/trouble_test.py
- Cost: none

## How it showed

It read "(all alive)".

## Cause

Its list of troubles lacked that one.

## Fix

The title has every trouble that the totals have, and the unheard machines.
