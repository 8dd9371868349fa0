# On a retired machine, `status --safe-to-stop` says that no agent is running, while it runs

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), operator
- Promises: T2, F15
- Test: `test_a_retired_machines_agent_is_found_and_started_without_its_name` in tests/cli/test_agent_process.py
- Cost: none

## How it showed

On a retired machine, `hearsay status --safe-to-stop` said that no agent was running, while it was handing on its state.

## Cause

The search for an agent on this host left retired machines out. So did `hearsay agent` without `-m`.

## Fix

Both try retired machines last. The advice of `fleet check --after` now has `-m`, for hosts with several machines. The test fails on 0.3.0 and passes now, and the script and its control hold.
