# After a purge or an expiry, the dropped message's age was given as that of the oldest unread one

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), operator
- Promises: T21, T23, H18
- Test: `TroubledQueue.ItsAgeIsThatOfTheOldestMessageThatWillBeRead` in tests/sim/queue_trouble_test.cpp
- Cost: none

## How it showed

A queue whose only message was 2.5 s old was reported as 10.9 s old, after `purge --older-than`.

## Cause

`Inbox::oldest_age` read the ring's first letter, which only the worker removes.

## Fix

It skips void letters, and remembers how far they reach. The test failed before the fix. The script failed before, and holds now.
