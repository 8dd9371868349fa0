# Python: another's next receive does not confirm the message of a handler that has returned

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: P13
- Test: went with [the inference](../../python-settling.md)
- Cost: A receive looks at up to 64 other handlers. With more at work, it takes a few receives

## How it showed

A thread handled a message and returned, and another's next receive did not confirm it.

## Cause

While messages kept coming, only every 64th receive looked.

## Fix

Each receive looks, if any other handler has something in hand. The test failed before and passes now. The script and
its control hold.
