# A send to a new worker turns a retired worker's `delivered` outcomes into `unknown`

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), messages
- Promises: M3
- Test: `ReusedChannels.ASendToTheNextOwnerChangesNoOutcomeOfTheLast` in tests/sim/reused_channels_test.cpp
- Cost: none

## How it showed

Of 100 messages, 90 were confirmed before their receiver retired. After one send to its column's next owner, 64 were `unknown`.

## Cause

`Ledger::give_up` read the channel's ring, and not the agent's table.

## Fix

It reads both until neither has more, since the agent moves fates between them meanwhile. Only a worker that has left 36,000 ranges unread can still lose some.
