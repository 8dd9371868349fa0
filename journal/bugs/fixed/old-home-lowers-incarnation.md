# A moved worker's old machine starts it again with a lower incarnation, and what it then saves is never fetched

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), state
- Promises: N1, S3, S4
- Test: `Moved.ItsOldHomeLearnsOfThatFromTheWitnessesWhenItBoots` in tests/sim/moved_workers_test.cpp
- Cost: A moved worker is evicted as soon as any machine in reach has the file

## How it showed

A moved worker ran on its new machine, which then rebooted. The old one returned with its old file, and started it with a lower number. What it saved was never fetched.

## Cause

Only the new home's report of the worker's life stopped the old one, and a boot forgets that.

## Fix

The witnesses tell a machine that boots of every move that they know, also one that is in none of their files. An old home that is cut off from all who know can still do this, which promise 3 now states. See [the rule](../../rules/moves-is-a-fence.md). The test failed before the fix and passes now, and the script and its control hold.
