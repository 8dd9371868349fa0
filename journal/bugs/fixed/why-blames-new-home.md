# After a dead machine's worker is moved, `why`, `health` and the metrics say that its healthy new machine is not heard

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), operator
- Promises: T21, T23, H21
- Test: `Moved.ItIsNotCalledOutOfReachOnceItsNewHomeIsHeard` in tests/sim/moved_workers_test.cpp
- Cost: none

## How it showed

A dead machine's worker was moved, and not yet started. `why` said that its healthy new machine was not heard.

## Cause

The life stayed that of the old machine, and the name came from the fleet file.

## Fix

As for [missed-move-fails-messages](missed-move-fails-messages.md). The test failed before the fix and passes now, and the script and its control hold.
