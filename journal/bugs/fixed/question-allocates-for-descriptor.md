# `knows(p, q)` now and then allocates

- Rank: 3
- State: fixed
- Found by: the project's tests, under load
- Promises: that questions do not allocate
- Test: `Allocation.NoneForAQuestionOfAProgramThatHasOpenedManyFilesSince`
- Cost: 128 KB of address space in each process, untouched until it is used

## How it showed

`Allocation.NoneWhileSendingReceivingRefusingOrAsking` failed now and then, in `AskBoard::open`.

## Cause

A handle opens the board afresh every 3 s. The table of descriptors that a forked child must close grew whenever that gave a higher number than any before.

## Fix

The table is reserved at first use, for as many descriptors as Linux allows by default.
