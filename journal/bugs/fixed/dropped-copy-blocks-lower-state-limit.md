# After `max_state_bytes` is lowered, agents refuse to start over copies that they dropped long ago

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), operator
- Promises: F17, S25, S30
- Test: `LostCopies.OneThatWasDroppedDoesNotComeBackWithAScan` in tests/sim/lost_copies_test.cpp
- Cost: A drop costs a write

## How it showed

After `max_state_bytes` was lowered, two of eight agents refused to start over copies that they had dropped.

## Cause

A dropped copy was free only in memory, and the next scan found it.

## Fix

A drop overwrites the first block of every version that is left in free blocks, since an older one could otherwise come back in its place. The test failed before the fix and passes now, and the script and its control hold.
