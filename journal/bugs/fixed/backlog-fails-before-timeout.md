# A waiting backlog was failed half a second after its receiver closed

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), messages
- Promises: M7, M10
- Test: `KeptFates.ThatAreUnreadDoNotShortenTheWaitForASuccessor` in tests/sim/kept_fates_test.cpp
- Cost: none

## How it showed

A queue had been full for longer than the timeout, and its sender had unread failures. Messages that had never left failed 0.5 s after the close, though a successor came after 2 s.

## Cause

The clock starts again when `receiver_full` gives way to another obstacle. `outcomes_unread` had overwritten that.

## Fix

The obstacle that is timed is no longer overwritten. The status board shows `outcomes_unread` by its own flag. The test failed before the fix. The script failed before, and holds now.
