# asyncio: a message from `wait_for(anext(messages))` is confirmed by another consumer while it is still being handled

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), review-core
- Promises: P12, P13, M3
- Test: went with [the inference](../../python-settling.md)
- Cost: none

## How it showed

Two tasks read with `wait_for(anext(messages))`. One confirmed the message that the other was handling.

## Cause

`__aiter__` was an async generator, so it called `receive` inside the helper task, which then returned.

## Fix

`__anext__` is a plain function that notes its caller at once, as `receive` does. A helper of the program's own that
returns a message from another task or thread still needs `INDIVIDUAL`, which the manual says. The test failed before
and passes now. The script and its control hold.
