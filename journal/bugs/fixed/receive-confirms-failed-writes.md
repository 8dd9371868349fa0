# `hearsay receive` with line-buffered output confirms every message whose write failed, without end

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: T15, M3
- Test: `test_a_receiver_whose_terminal_has_gone_confirms_nothing_more` and `test_a_disk_that_fills_after_the_first_line_fails_a_backup` in tests/cli/test_output.py
- Cost: none

## How it showed

`hearsay receive` wrote to a terminal that had gone, or under `stdbuf -oL` to a pipe with no reader. All of 1,000
messages were `delivered` and written nowhere. `snapshot` onto a disk that filled after its first line exited with 0.

## Cause

On a line-buffered stream glibc writes at the newline. If that fails it drops the buffer, sets the error flag and still
returns the full count. `flush_output` asked only `fflush`, which had nothing left to write.

## Fix

`flush_output` also asks `ferror`, which stays set. Every command ends with it. A first test that wrote to /dev/full
passed without the fix, since the very first write of a stream does report its failure: it takes one good line first.
The test failed before and passes now. The script and its control hold.
