# A sync of over a second can make the agent spin

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), on real programs
- Test: `SlowSyncs.AHangBehindAWaitingCommitStopsNoAgent` in tests/sim/last_commits_test.cpp
- Cost: a read that is already waiting for a disk that hangs goes elsewhere after 4 s, where it was 1 s

## How it showed

A second into a sync, an agent spun and served nothing until that ended.

## The cause

It came with the fix of [restart-drops-last-commits](restart-drops-last-commits.md), and was in no release. The gate now waited four seconds, and asked for a page meanwhile. The log store failed each read at once after one, and the gate asked again in the same turn.

## The fix

Both go by the same verdict: a read keeps its turn until the disk has given out, and by then the gate has given up.
