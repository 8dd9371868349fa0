# A recovery from an earlier record can give one worker's id, and so its saved state, to another

- Rank: 1
- State: fixed
- Found by: an independent tester (a model)
- Promises: S4
- Test: `LostName.KeepsItsStateFromTheNextOwnerOfItsId`
- Cost: none

## How it showed

A recovery missed the entry that added a worker. The next worker got its id, and a fetch gave the first one's state. Machines that knew the first had their links refused, and so never heard of the recovery.

## Cause

Copies go by id alone, and names are compared before records are.

## Fix

[A copy names its owner](../../copies-name-their-owner.md), and the record crosses a link whose names differ.
