# After a machine is retired while `hearsay up` is stopped, `up` never starts it, and every fetch and snapshot is out of reach for good

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), operator
- Promises: T9, F15
- Test: `test_up_lets_a_machine_that_was_retired_meanwhile_hand_on_its_state` in tests/cli/test_operations.py
- Cost: Each `up` runs a retired machine's agent for a moment, until that is written off

## How it showed

A machine was retired while `hearsay up` was stopped. `up` never started it again, so it handed on nothing, and every fetch stayed out of reach.

## Cause

`start_missing` skipped retired machines.

## Fix

It starts them, and `stop_retired` ends each when that is safe. Two faults nearby are fixed too: an `up` that failed to start deleted run folders that had running workers, and `hearsay agent` counted retired machines when it looked for the only one. The test failed before the fix and passes now, and the script and its control hold.
