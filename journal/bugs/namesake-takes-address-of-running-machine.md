# A member that had just started gave a running machine's place away

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was the record and membership
- Promises: R12
- Test: none in the suite, since it takes a race. Its script held through 60 restarts
- Cost: up to 3 s for such a join

## How it showed

The record took the address of a namesake.

## Cause

An agent that had yet to hear a machine took it for off.

## Fix

It lets nobody take a new address until it has listened for 3 s.
