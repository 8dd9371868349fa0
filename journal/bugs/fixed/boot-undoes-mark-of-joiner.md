# A boot undid `fleet mark short-lived`

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was the operator's tools
- Promises: R1
- Test: `test_an_edit_of_a_joined_witness_outlasts_a_power_loss`
- Cost: none

## How it showed

A joined machine was lasting again after its reboot.

## Cause

Each boot asked for all of its options again, and was let in only once the record had them.

## Fix

[Only what has changed is a wish](../../rules/only-changes-are-wishes.md). A member with a record is let in with no entry.
