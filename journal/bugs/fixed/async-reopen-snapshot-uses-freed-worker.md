# asyncio: a snapshot that is read while its `AsyncWorker` is opened again uses the freed native worker

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: P19, P9, C14
- Test: `test_a_worker_that_has_ended_does_not_open_again` in tests/python/test_asyncio.py
- Cost: As in [async-reopen-flush-succeeds](async-reopen-flush-succeeds.md)

## How it showed

A task was reading a snapshot when an error left `async with worker`. After the program had entered it again, the task got
`Forked`, in a process that never forked.

## Cause

A snapshot looks at its owner's handle to see that the owner lives. It saw the new handle, and went on to use the old one.

## Fix

That of [async-reopen-flush-succeeds](async-reopen-flush-succeeds.md): an object never has a second handle.
