# A worker's history loses the outage that ended it, once it moves back to that machine

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), answers
- Promises: H6
- Test: `test_a_moved_workers_history_has_each_machine_for_its_time_there` in tests/cli/test_successors.py
- Cost: 8 bytes an id

## How it showed

Once a worker had gone home after a failover, its history lacked the loss that had ended it. It was never released.

## Cause

[The fix for moved workers](moved-workers-history-is-of-wrong-machine.md) kept two stays, and that loss was in the one before.

## Fix

It keeps a third, which counts if it was on the present machine.
