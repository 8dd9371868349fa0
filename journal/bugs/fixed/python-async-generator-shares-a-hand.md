# asyncio: tasks that read async generators over the worker with `wait_for(anext(...))` confirm each other's messages

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), fixes to the clients
- Promises: P12, M3
- Test: went with [the inference](../../python-settling.md)
- Cost: The last message of such a generator is `unknown` unless the program confirms it

## How it showed

Two consumers read async generators with `wait_for(anext(...))`, and one confirmed the other's message.

## Cause

The step runs in a task of its own, which has no trace of the consumer.

## Fix

By [the rule of proof](../../rules/python-proof-of-return.md). The generator is the handler, and its next step confirms.
The test failed before and passes now. The script and its control hold.
