# Large messages from a dozen machines on modest links to one idle reader were sent and turned away for ever

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), fixes to messages
- Promises: O5, O9, B4
- Test: `LateLetters.AreNotTurnedAwayForEver` in tests/sim/shared_pools_test.cpp
- Cost: none

## How it showed

Twelve machines on 10 Mbit/s links each sent a few 1 MB messages to one reader. A third arrived, and then none for 101 s, while the queue was empty.

## Cause

A grant lasts 100 ms and four round trips, whatever its size. A letter that took longer found its room promised to the next in turn, which was late too. The longer lease that was meant to follow never began, since the account ended with the lease.

## Fix

Room that is promised to others no longer keeps out a letter that has arrived, if the queue is short, or if the letter has been turned away once and granted room since. So an idle reader loses nothing, and a paused one gets each letter at the second try. Longer leases were not used: a dead sender would hold the room for as long. The test failed before the fix. The script failed before, and holds now.
