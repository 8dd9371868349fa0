# A reliable `freshest` names no reader of an incarnation that ran on behind a cut after its move

- Rank: 3
- State: fixed
- Found by: the simulator
- Promises: K2
- Test: `KeptIncarnations.OneThatOutlivedItsMoveBehindACutDoesNotComeBackWithoutItsReader`
- Cost: a question about such an incarnation is never reliable again, if a worker may have dropped its reading

## How it showed

`wrong reader`, in seed 100003293 on 7676a98: one of 20,000.

## Cause

A worker keeps its readings of three incarnations of a sender, and the oldest is the one that the tables keep. The incarnation behind the cut looked short to everyone else, so its reading and its table made room for two successors.
When the cut healed, its agent said that it had lasted. It took the last place in the tables again, with nobody left who could claim the reading.

## Fix

When an incarnation takes the last place from another, each agent looks whether a worker of its own has passed it with all three places full. If so, it claims a floor that no holder can reach, which makes the answer unreliable everywhere.

Ignoring the late verdict was rejected: the old home cannot know what the others had heard, so the tables would differ between machines. A fourth reading has no room in a contact, and would only move the limit.
