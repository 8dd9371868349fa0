# A stuck reader's queue grew at up to 930 MB a second with large messages

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), stress
- Promises: O2
- Test: `TroubledQueue.GrowsNoFasterThanItsPaceWithLargeMessages` in tests/sim/queue_trouble_test.cpp
- Cost: such a queue now grows at the stated 200 MB a second

## How it showed

1 MiB messages from the same machine went to disk at 750 to 930 MB a second.

## Cause

Only the size of a grant was limited, and that was rounded up to a letter. A local channel got one in each turn.

## Fix

While the reader does not keep up, what the queue grows by is paid for in time, and nothing is granted until it has been. The test failed before the fix. The script failed before, and holds now.
