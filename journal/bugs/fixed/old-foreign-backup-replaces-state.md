# `restore` of another fleet's 0.3 `snapshot --json` replaces saved state, with exit 0

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), fixes to the operator's tools
- Promises: U12
- Test: `test_a_version_that_is_older_by_its_stamp_is_replaced` in tests/cli/test_restore.py
- Cost: Lines from 0.2 or 0.3 need `--unchecked` to replace a version

## How it showed

A fleet was given another fleet's backup from 0.3, by mistake. `restore` replaced its saved state, and exited with 0.

## Cause

A line that named no fleet was taken for this fleet's, and its stamp was trusted.

## Fix

Where such a stamp is the higher, the worker is `failed`, and the operator decides. Saying `kept` would have hidden a backup that really is newer. The test failed before the fix and passes now, and the script and its control hold.
