# `health` and `status` name a newcomer as the sender of a retired worker's slow or stuck messages

- Rank: 1
- State: fixed
- Found by: a developer (a model), by reading
- Promises: H3, H4, R9
- Test: `NextOwner.IsNotTheSenderOfTheLastOnesSlowMessages`, the next two, and `KeepsAllOfItsShareOfAnOlderBacklogForANewAgent`
- Cost: none

## How it showed

Staged in the simulator, `Slowness::sender`, `fed_backlogs` and `stuck` each named the column's next owner, which had sent nothing. And after the reader's agent restarted, a newcomer's share of a backlog lacked all that its earlier incarnations had sent.

## Cause

The agent wrote columns, and the client named their present owners. A new agent knew where an owner's letters began only by the numbers of its last incarnation.

## Fix

The agent writes public ids, by the incarnations of the messages, as [the rule](../../rules/tables-name-their-owner.md) asks. A contact counts the letters of its last sender, in four bytes that another count did not need. That deletes the guess at a missed change. A new agent still cannot name the feeders before the last in a column: they count only in the total.
