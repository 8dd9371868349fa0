# `restore` says `elsewhere` for a machine of this host that lost its run folder under a second ago

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), the operator's tools
- Promises: U12, U14
- Test: `test_a_machine_that_is_still_heard_after_its_stop_is_waited_for` in tests/cli/test_restore_hosts.py
- Cost: `restore` takes 3 s longer where a machine seems to be on this host but runs on another

## How it showed

One of five agents on a host was restarted without its run folder, and `restore` was run at once. It exited with 0, and that machine's state was not restored.

## Cause

Being heard was taken for proof that a machine runs elsewhere. But it is heard for a second after it stops.

## Fix

The rule for a run folder that was left behind now holds for every sign: the machine must stay heard for 3 s. The test failed before, and the script and its control hold.
