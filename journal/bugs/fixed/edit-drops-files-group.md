# A `hearsay fleet` edit by a user other than root drops the file's group, and the agent can no longer read it or start

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), leads
- Promises: T28, T29, U26
- Test: `test_an_edit_keeps_who_may_read_the_file_or_is_refused` in tests/cli/test_users.py
- Cost: An edit that would take the right to read the file from anyone is refused

## How it showed

An operator who was not root edited a fleet file with mode 640 and the agents' group. It got the operator's own group, and the agent could no longer start.

## Cause

The new file got the old owner and group only if root wrote it, and never its access control list. `fleet.toml.old` was readable by all.

## Fix

`write_config_like` copies all of those, for the fleet file, its `.old` and the key file. Where this user cannot give them, it writes only if nobody loses the right to read: the file is open to all, or is its group's to edit. The first fix refused those too, which broke ordinary use. The test fails on 0.3.0 and passes now, and the script and its control hold.
