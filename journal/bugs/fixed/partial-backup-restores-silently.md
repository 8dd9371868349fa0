# A snapshot that exited with 4 is restored with exit 0 and no word of the states that it lacks

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), leads
- Promises: U12
- Test: `test_what_was_out_of_the_snapshots_reach_is_named_and_not_taken_for_the_newest` in tests/cli/test_restore.py
- Cost: The unsure entries of a snapshot that exited with 4 need `--unchecked`

## How it showed

A snapshot was taken while five of eight machines were down, and exited with 4. Restoring it, in either form, gave 14 of 16 states, exit 0 and no warning.

## Cause

`restore` never read `out_of_reach` or `newer`, and the manifest had neither.

## Fix

See [the rule](../../rules/a-backup-proves-itself.md). Such workers are `failed`, with exit 4, unless they have a saved version now. The test fails on 0.3.0 and passes now, and the script and its control hold.
