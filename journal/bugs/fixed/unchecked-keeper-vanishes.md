# Once any joined worker has retired, `freshest` drops every keeper whose claim cannot be checked

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), knowledge and answers
- Promises: A1
- Test: `NextOwner.NeedNotComeForAnUncheckedKeeperToBeNamed`
- Cost: none

## How it showed

The doubt was `keeper`, and no keeper was named.

## Cause

The step that leaves out other owners' stamps also left out entries with none.

## Fix

Bygone stamps are left out before the ranking, and an entry with none stays.
