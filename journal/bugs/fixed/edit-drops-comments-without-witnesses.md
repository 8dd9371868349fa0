# Adding a machine to a file that marks no witness drops its comments

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), the operator's tools
- Promises: T28
- Test: `test_a_file_that_marks_no_witness_keeps_its_comments` in tests/cli/test_edits.py
- Cost: none

## How it showed

The file was written afresh, and its comments went to `fleet.toml.old`, although each entry had one line.

## Cause

The witnesses that the file implied would have changed with the new machine, and no line was rewritten to say which they were.

## Fix

An edit of the machines now marks them on their own lines. The test failed before.
