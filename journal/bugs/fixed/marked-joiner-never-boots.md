# A joined witness that was edited kept the fleet down after a power loss

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), whose part was the operator's tools
- Promises: S15, R11
- Test: `test_an_edit_of_a_joined_witness_outlasts_a_power_loss`
- Cost: none

## How it showed

After `fleet mark short-lived` in its own file, it asked at its boot for an entry that needed its own vote.

## Cause

Each boot asked for all of its options again, and was let in only once the record had them.

## Fix

[Only what has changed is a wish](../../rules/only-changes-are-wishes.md). A member with a record is let in with no entry.
