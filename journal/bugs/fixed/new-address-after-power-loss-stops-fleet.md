# A joined witness with a new address kept the fleet down

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), whose part was other systems' reports
- Promises: S15, R11, R12
- Test: `test_a_joined_witness_returns_from_a_power_loss_at_a_new_address`
- Cost: none

## How it showed

After a power loss of all, it kept failing to listen on its old address, and nothing was saved.

## Cause

It was let in only after an entry that needed its own vote.

## Fix

Unless it is heard elsewhere, a member with a record starts at once, and proposes its address by its own file. [Only what has changed is a wish](../../rules/only-changes-are-wishes.md). One that has also lost its disk still needs its old address while the record cannot change.
