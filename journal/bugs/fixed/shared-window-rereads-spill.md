# With a shared read window, two slow readers have their spills read 100 to 280 times over

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), of the fixes
- Promises: none
- Test: `Growth.SlowReadersThatShareAWindowHaveTheirSpillsReadAboutOnce`
- Cost: on such a machine, a slow reader's spill is read in more and smaller pieces

## How it showed

On a machine of 30 workers, the agent read 10.8 GB to drain 38 MB, with 2.6 times the CPU. Nothing was lost. It came with [the fix for growth](growth-to-30-workers-refused.md).

## Cause

A queue read a whole window as soon as its ring had room for one letter, and then gave the window to the other queue.

## Fix

Where the window is shared, a queue reads only what its ring can take, and the next letter's head. Waiting for half a ring of room was not tried, since a worker with messages in hand may never make it.
