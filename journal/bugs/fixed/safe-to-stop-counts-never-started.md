# `--safe-to-stop` says no, with a false reason, while many listed machines have never started

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), breaking fixes
- Promises: U5
- Test: `test_machines_that_have_never_started_do_not_make_it_unsafe_to_stop`
- Cost: none

## How it showed

Five machines ran, and four more had been added ahead of their delivery. The advice said that a machine would save nothing after a boot, which was untrue.

## Cause

[An earlier fix](safe-to-stop-ends-all-saving.md) counts every machine that is not heard. The agent leaves out those that have never started, and the command cannot see which they are.

## Fix

[The agent gives the verdict](safe-to-stop-counts-failed-disk.md), and leaves those machines out as it does after a boot. The test failed before, and the script and its control hold.
