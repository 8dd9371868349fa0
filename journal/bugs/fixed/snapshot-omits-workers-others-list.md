# `snapshot` exits with 0 without a worker that only other machines' fleet files have

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), the operator's tools
- Promises: T27, S20
- Test: `test_a_snapshot_does_not_pass_over_a_worker_that_only_other_machines_list` in tests/cli/test_restore.py
- Cost: none

## How it showed

A new worker had saved a state. A backup on a machine that did not have the file yet left it out, and passed for whole.

## Cause

The entries came from the two fleet files on that host alone.

## Fix

The agent hears of every start, listed or not. Such a worker gets an unsure entry, named `#id`, and the exit code is 4. The test failed before. A worker that this machine has not heard of since it booted still cannot be named.

`snapshot --out` also did not sync the parent of its new folder, so a power loss could take the whole backup. It now makes the folder as an agent makes its own. That was found by reading, and has no test.
