# `restore` exits with 0 and calls this host's workers `elsewhere` if their agent is still starting

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), operator
- Promises: U12, U14, U16
- Test: `test_a_machine_of_this_host_is_waited_for_and_never_called_elsewhere` in tests/cli/test_restore.py
- Cost: `restore` waits for its timeout while an agent of this host is down, unless `-m` names another

## How it showed

Just after `hearsay up &`, `restore` exited with 0 and called workers of this host `elsewhere`.

## Cause

A machine counted as local only if its agent answered at that instant.

## Fix

See [the rule](../../rules/a-backup-proves-itself.md). `await_agents` waits for each machine whose run folder is here, and for each unheard one whose address or state folder is. If it does not come, its workers are `failed`. Failing for every unheard machine would need no such signs, but one dead machine would then fail the restore on all 500 hosts. The test fails on 0.3.0 and passes now, and the script and its control hold.
