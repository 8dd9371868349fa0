# An agent that never read its copies leaves its successor to vouch for them

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), operator
- Promises: S4
- Test: `StaleWordOfSeven.AnAgentThatNeverReadItsDiskLeavesItsSuccessorNothingToVouchFor` in tests/sim/stale_word_test.cpp
- Cost: none

## How it showed

An agent started while its `copies` file could not be opened, and three lives of a worker saved on other disks. With the file mended, the agent restarted and those keepers down, a fetch of the first life said `empty`.

## Cause

The note in shared memory that the disk has every saved version was cleared only by an agent that had read the disk.

## Fix

It is cleared as soon as the disk counts as failing, [for the next agent alone](slow-scan-forgets-whole.md). The test failed before.
