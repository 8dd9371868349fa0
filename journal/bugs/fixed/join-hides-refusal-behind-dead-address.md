# A dead address hid that the fleet takes no joiners

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was backups and the examples
- Promises: H16
- Test: `test_an_address_that_is_off_hides_no_refusal`
- Cost: none

## How it showed

The joiner said only that a connection was refused.

## Cause

As for [a wrong key](dead-seed-hides-why-join-fails.md).

## Fix

The same.
