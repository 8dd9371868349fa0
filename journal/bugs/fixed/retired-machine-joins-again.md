# A joined machine undid its own retirement

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was the record and membership
- Promises: R19
- Test: `test_a_joined_machine_that_an_operator_retires_does_not_join_again`
- Cost: such a machine needs an empty state folder to join again

## How it showed

Seconds after `fleet retire machine`, it was in service again.

## Cause

Nothing told an operator's retirement from one for absence.

## Fix

The record notes which it was, and members refuse that machine while it has its old state folder and they know its name.
