# A worker that the file listed was removed as one that had joined

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), whose part was the operator's tools
- Promises: R15
- Test: `test_a_file_does_not_pass_for_listing_a_worker_that_has_joined`
- Cost: such a file is refused

## How it showed

A worker joined just before the file that added it came, and both took the same id. The file was taken up, and the worker later removed for `state_retention`.

## Cause

The line matched by name and id, and proposed nothing, so the record kept `joined`.

## Fix

The file is refused, as it is when the ids differ. The same goes for a machine. Adopting the worker would be kinder, but whether it joined is part of how its copies and backups name it.
