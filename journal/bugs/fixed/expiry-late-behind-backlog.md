# Behind another sender's backlog, an expired message's outcome was 50 s late for each GB

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), leads
- Promises: M9
- Test: `TroubledQueue.AMessageExpiresOnTimeBehindAnotherSendersBacklog` in tests/sim/queue_trouble_test.cpp
- Cost: none

## How it showed

Behind 600 MB at a paused reader, `flush` ended 31 s after a message had expired.

## Cause

A sweep read the whole spill to find the letter, and then rested in proportion.

## Fix

The sweeper remembers where each channel's front is, from its arrival or from a sweep. When that expires it sweeps from there, for those channels alone, and only they rest for it. The test failed before the fix. The script failed before, and holds now.
