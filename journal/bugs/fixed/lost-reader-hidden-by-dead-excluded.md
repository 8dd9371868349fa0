# `lost_reader` is still empty when the very last reader is excluded, or is the asker's predecessor, if that one is lost too

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), fixes to freshest
- Promises: K2, K18
- Test: `ReliableHolders.ALostReaderIsNamedThoughItIsExcludedOrTheAskersPredecessor` in tests/sim/reliable_holders_test.cpp
- Cost: `lost_reader` can name a worker that is excluded

## How it showed

The last two readers crashed. A question that excluded the last, or came from its successor, had no `lost_reader`.

## Cause

One lost reader is on record, and the client hid it by its id.

## Fix

A reader that is lost is named whoever asks. The test failed before the fix, and the script holds now.
