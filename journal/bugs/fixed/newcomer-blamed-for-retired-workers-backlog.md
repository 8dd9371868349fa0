# `health` and `why` name a worker that has sent nothing as the filler of a retired worker's backlog

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), leads from reading
- Promises: H3, R9
- Test: `NextOwner.HasOnlyItsOwnShareOfABacklog`
- Cost: An agent that starts with a backlog which is older than a column's owner names only the share of that one's last incarnation. The rest counts in the total

## How it showed

`health` and `why` gave a newcomer the 500 messages of a retired worker.

## Cause

A mailbox counts unread messages by column, and the answer named the present owner.

## Fix

`FeederShares` remembers where each owner's messages ended, and reports have public ids. [The rule](../../rules/tables-name-their-owner.md) has the rest.
