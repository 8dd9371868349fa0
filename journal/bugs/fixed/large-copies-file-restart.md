# With a `copies` file over 256 MiB, every restart of an agent counts as a lost disk: restarted together with one machine away, they never catch up

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), leads2
- Promises: S28
- Test: `LargeFiles.AreNotTakenForLostDisksWhenAgentsRestart` in tests/sim/lost_copies_test.cpp
- Cost: Such a file gets one more block written for each replaced version

## How it showed

With files over 256 MiB, agents that restarted together with one machine away never caught up.

## Cause

The inventory had a bit for each of the first 65,536 blocks only, so its sum never matched.

## Fix

Blocks share bits, modulo that size. A replaced version could then pass for a kept one, so in such a file its first block is overwritten. A restart just before that can still fail to match, and only makes the agent catch up. The test failed before the fix and passes now, and the script and its control hold.
