# Idle agents look up the name of each machine that is away nearly twice a second

- Rank: 3
- State: fixed
- Found by: an independent tester (a model)
- Promises: none
- Test: `LookingUp.*` in tests/runtime/connections_test.cpp
- Cost: A name that comes back after a long absence is looked up as much as 5 s later

## How it showed

Seven of sixteen machines were stopped, and their names removed. With a pod's resolver settings, where a lookup is eight queries, each of the other agents sent about 90 queries a second, without end.

## Cause

Every dial began a lookup, and the last answer was dialled for ever, although its address might by then be a stranger's.

## Fix

Only the lookups slow down, since the pace of dials decides how soon a cut heals. After 2 s of failed dials, the pause between lookups is a quarter of the time since, up to 5 s. The same run then gave 10 queries a second for each agent. A longer pause would miss the 10 s in which a machine that has moved must be found, where only one end can dial.

Once the name server says that there is no such name, an address is forgotten at its next failure. A name server that does not answer still leaves the last answer in use.
