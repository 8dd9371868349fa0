# After a fleet is founded again, an old file retires a new worker of the same name

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), of the operator's tools
- Promises: R1
- Test: `test_a_file_from_before_the_fleet_was_founded_again_retires_no_namesake`
- Cost: `hearsay fleet show` gives every worker that joins a large `edits`, which a line about it must keep. [One founding in 1,024](one-founding-in-1024-has-namesakes.md) draws the same number as a given earlier one

## How it showed

A joined worker was retired by a file. Every disk was lost, and the name joined the new record under the same id. The old file was put back, and deleted the new worker's state, in 3 of 3 runs.

## Cause

A joined worker's `edits` told it from a namesake only after a recovery. In every founding they began at 0.

## Fix

They now begin at a number drawn from the lineage in a founding too, out of 1,024 in place of 128.

To keep retired lines in `fleet show` would not help a file that was shown before the worker joined. [Machines had the same bug](old-file-writes-off-namesake-machine.md).
