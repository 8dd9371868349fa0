# One EIO or ESTALE discarded a spilled queue

- Rank: 2
- State: fixed
- Found by: a reviewer (a model), by reading
- Promises: M15
- Test: `SpillFiles.TakeAReadErrorForALossOnlyOnceItHasLasted` in tests/runtime/spill_files_test.cpp
- Cost: A bad sector holds its queue up for 10 s before that fails

## How it showed

Only a list of errors was taken to be passing. Any other, on one read or `stat`, failed every unread message of the queue back to its sender.

## Cause

An error says that the bytes cannot be read now, and was taken to say that they are gone.

## Fix

Only a missing or short file, or a wrong checksum, proves a loss at once. Any other error is tried again for 10 s, as a hung disk is waited for.
[Saved state](../../rules/unreadable-is-not-absent.md) waits without limit, but a queue must not: `not_delivered` is true whenever it is given, and a wait for ever gives no outcome.
