# Machines of one fleet added themselves to another's record

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), whose part was other systems' reports
- Promises: X1
- Test: `test_a_machine_joins_no_other_fleet_at_the_same_address`
- Cost: a machine changes fleets only with an empty state folder

## How it showed

A new fleet with the old key and addresses listed five strangers, and had no reliable view.

## Cause

An enrolment did not name its fleet, and the ids were compared only after the entry.

## Fix

A machine that has a record names its fleet, and any other refuses it.
