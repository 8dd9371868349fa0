# Python: another's next receive does not confirm the message of a handler that has returned

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: P13
- Test: `test_the_very_next_receive_confirms_for_a_handler_that_has_returned` in tests/python/test_answering.py
- Cost: A receive looks at up to 64 other handlers. With more at work, it takes a few receives

## How it showed

A thread handled a message and returned, and another's next receive did not confirm it.

## Cause

While messages kept coming, only every 64th receive looked.

## Fix

Each receive looks, if any other handler has something in hand. The test failed before and passes now. The script and
its control hold.
