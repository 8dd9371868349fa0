# Any edit marked the machines that had seats

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was the record and membership
- Promises: S11, R3
- Test: `test_an_edit_does_not_mark_those_that_have_seats`
- Cost: none

## How it showed

After `fleet add worker`, short-lived witnesses kept their seats ahead of lasting machines.

## Cause

The names in force had the seat where a file has the mark.

## Fix

They have both, and an edit copies the mark. [Only what has changed is a wish](../../rules/only-changes-are-wishes.md).
