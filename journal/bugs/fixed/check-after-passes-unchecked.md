# `fleet check --after` passes an empty name without a check, and a group that does not exist

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), the operator's tools
- Promises: F11
- Test: `test_check_after_an_empty_name_is_not_passed` and `test_check_after_does_not_pass_a_group_that_the_agents_here_would_refuse` in tests/cli/test_edits.py
- Cost: none

## How it showed

`--after "$OLD"` with the variable unset exited with 0. So did a file with a mistyped `worker_group`, which every agent then refused.

## Cause

An empty name was taken for no option. Groups were never looked up.

## Fix

The name is refused. A group that is missing is an error on a host that has a run folder of the fleet. Elsewhere it is a warning, since that host shows nothing about the others. Both tests failed before.
