# A machine that was moved on another host could not start

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was the operator's tools
- Promises: R1
- Test: `test_a_machine_that_was_moved_elsewhere_starts_by_its_old_file`
- Cost: none

## How it showed

Its agent exited with 7, though its record had the new address.

## Cause

It listened by its file before it read the record.

## Fix

If the file's address is not on this host, it takes a later one from the record on its disk.
