# `fleet check --after` passes a change of `agent_user`, which running agents refuse, and then no worker or command opens

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), operator
- Promises: F11, A8
- Test: `test_agents_cannot_change_their_user_while_they_run` in tests/cli/test_edits.py, and `test_a_file_with_a_group_that_comes_later_is_taken_then`
- Cost: none

## How it showed

`fleet check --after` passed a change of `agent_user`. Every agent refused the file, and no worker or command could open.

## Cause

Only the agent compared that name with its own user.

## Fix

`--after` refuses a change from one user to another, and the manual gives the steps. No file shows who the agents run as if the old one named nobody, so it then warns. A file with a group that a machine lacks is tried again until it has it. The test failed before the fix and passes now, and the script and its control hold.
