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

A running agent closes the desks that the bounds have no room for, and releases their areas. So whether it takes a file no longer depends on them. The other way, to have the check count the most desks that any file could have made, would have refused most edits of a tight fleet. The simulator never lowered a bound below what made its desks. The test in test_bounds.py failed before the fix and passes now, and the script and its control hold.

The `SharedDesks` test landed without having been seen to fail. It was checked afterwards, by undoing one part of the fix at a time:

| Undone | The test fails because |
|---|---|
| The plan drops desks of a running machine | The lower bound is refused |
| The agent closes them | 17 desks stay open, not 1 |
| Clients leave closed desks | A snapshot does not finish, with 89 of 96 states |

No test pins the client's second look at the count after it has copied a state. That guards a race which the simulator, with one thread, does not make.
