# A move from a slow disk drops versions that had no room in the store

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), on real programs
- Test: `SlowDiskOfMany.HoldsUpSuccessorsUntilTheirVersionsAreTaken` in tests/sim/last_commits_test.cpp
- Cost: such a successor or move waits up to 4 s for a hung disk, where it waited 1 s

## How it showed

Twelve workers published 250 KB each on a disk with syncs of 2.5 s, closed and were moved. Some successors surely got the version before.

## The cause

A version that waited in its mailbox stopped holding up its worker a second into a sync.

## The fix

It does so until the disk refuses a write or has given out, as for commits.
