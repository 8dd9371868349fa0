# On a booted machine that waits for witnesses, an edit says that the fleet has no record

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), of the fixes of the clients and the operator's tools
- Promises: R1
- Test: `test_an_edit_after_a_boot_knows_that_the_fleet_has_a_record`
- Cost: none

## How it showed

It advised copying the file to every machine, in 3 of 3 runs. It came with [that advice](refounding-ignores-write-offs-of-most-witnesses.md).

## Cause

The view has the record's entry only once the agent serves.

## Fix

The command also asks the agent's status, which has the entry on the disk. A machine with an empty disk still cannot tell, and gives that advice, which does no harm.
