# asyncio: a message whose done-callback raised is confirmed

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: B4, P13
- Test: went with [the inference](../../python-settling.md)
- Cost: such a message is confirmed only by `confirm`, or by a receive within the callback that got it

## How it showed

`ensure_future(worker.receive()).add_done_callback(on_message)`. The callback raised, and the message was `delivered`.

## Cause

The message went into the hand of whoever had called `receive`, which had long returned or was at other work.

## Fix

If the caller has ended, or is a callback, or the receive's task has only the program's callbacks waiting for it, the message gets a hand of its own. A receive in a callback that was given that task takes it over. Nothing else confirms it, and it goes with the task.

A task that is given a receive's coroutine, as in `gather(handle(worker.receive()))`, has a message that its creator handed on. The manual asks for `INDIVIDUAL` there.
