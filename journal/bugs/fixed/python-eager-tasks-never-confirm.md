# asyncio with eager tasks: a consumer's first message is never confirmed

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: P13, P15
- Test: went with [the inference](../../python-settling.md)
- Cost: none

## How it showed

With `eager_task_factory`, all 20 messages were handled and their sender heard of none.

## Cause

An eager task's first step runs on its creator's stack. Those frames were later taken for having raised.

## Fix

A task's frames end at its own coroutine, or at the first plain function of asyncio's.
