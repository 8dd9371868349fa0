# `init` by root makes a state folder that the agent's user cannot enter

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), of the fixes of the operator's tools
- Promises: T5
- Test: `test_init_makes_no_state_folder_in_another_users` in tests/cli/test_users.py
- Cost: such a fleet of one or two needs `fleet recover` once

## How it showed

Root ran `init --machines 1` with a state folder inside another user's, whose agent then exited with 7.

## Cause

[The mark of a new fleet](../small-file-denies-saved-state.md) had just been extended to any folder of a fleet on loopback.

## Fix

A folder away from the fleet file is made only if its parent is this user's.
