# `lost_reader` is empty when the very last reader is the asker or is excluded

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), knowledge
- Promises: K18
- Test: `ReliableHolders.ALostReaderIsNamedThoughTheAskerReadLater` in tests/sim/reliable_holders_test.cpp
- Cost: none

## How it showed

The coordinator had read the last message, and the reader before it had crashed. `lost_reader` was empty.

## Cause

Only the very last reader was on record, and that was not lost.

## Fix

The best lost reader is on record instead. The test failed before the fix. The script and its control hold now.
