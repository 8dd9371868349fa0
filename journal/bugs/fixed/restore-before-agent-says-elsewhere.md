# `restore` that starts just before its host's agent calls every worker `elsewhere`, and exits with 0

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), the operator's tools
- Promises: U12, U14
- Test: `test_the_first_agent_of_a_host_is_waited_for` and `test_an_agent_that_starts_while_the_backup_is_read_is_of_this_host` in tests/cli/test_restore_hosts.py
- Cost: On a host with no agent, `restore` waits for its timeout before it fails

## How it showed

A machine with a blank disk was listed by a DNS alias. Its agent came up while `restore` read the backup. Nothing was restored.

## Cause

With no sign of any machine, `await_agents` had nothing to wait for, and its empty answer was used after the agent had come.

## Fix

It waits until at least one agent runs. And it looks again after reading, so the workers of an agent that has come since are `failed`. Both tests failed before, and the script and its control hold.

A host's second machine [could still go unnoticed](restore-misses-second-machine.md).
