# `fleet check --after` passes a lowered memory bound that running agents refuse, and then none can restart

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), operator
- Promises: F9, F10, F11
- Test: `test_an_agent_takes_the_least_bound_that_the_check_names_and_restarts_on_it` in tests/cli/test_bounds.py, and `SharedDesks.ThoseThatALowerBoundHasNoRoomForCloseUnderTheirClients`
- Cost: Desks that were closed stay so until the run folder is made again, which slows snapshots there

## How it showed

`agent_memory` of a running fleet was lowered to the least that `fleet check --after` named. Every agent refused the file, and none could restart on it.

## Cause

The check counted the desks that the new file would make. An agent counted those that its run folder had, which can come from any earlier file. The check also skipped a machine that the file retires.

## Fix

A running agent closes the desks that the bounds have no room for, and releases their areas. So whether it takes a file no longer depends on them. The other way, to have the check count the most desks that any file could have made, would have refused most edits of a tight fleet. The simulator never lowered a bound below what made its desks. The test failed before the fix and passes now, and the script and its control hold.
