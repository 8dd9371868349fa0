# `restore` takes a truncated file of a 0.2 snapshot folder as a state, and exits with 0

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), known
- Promises: U12, U13
- Test: `test_a_damaged_folder_is_named_and_restores_nothing` in tests/cli/test_restore.py
- Cost: A folder from 0.2 needs `--unchecked`, so U13 is reworded

## How it showed

A file in a copy of a 0.2 snapshot folder was cut short. `restore` warned, published the cut bytes, and exited with 0.

## Cause

A folder without a manifest was taken as it was. So was a new one whose hidden manifest `cp *` had left behind.

## Fix

See [the rule](../../rules/a-backup-proves-itself.md). Such a folder is refused unless the operator gives `--unchecked`. Nothing in it can show the damage. The test fails on 0.3.0 and passes now, and the script and its control hold.
