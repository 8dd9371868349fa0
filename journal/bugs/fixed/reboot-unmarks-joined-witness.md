# A boot undid `fleet add witness`

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was the record and membership
- Promises: R1, R3
- Test: `test_an_edit_of_a_joined_witness_outlasts_a_power_loss`
- Cost: none

## How it showed

A joined machine lost its mark and its seat.

## Cause

A joiner's file marks no witness, and won the tie.

## Fix

[Only what has changed is a wish](../../rules/only-changes-are-wishes.md). A file that marks nobody says nothing of marks.
