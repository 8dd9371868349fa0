# A worker in a reused column inherits when its column's last owner was heard, so `silent(t, state)` omits it

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), knowledge and answers
- Promises: A4, A17
- Test: `NextOwner.HasNeverBeenHeardUntilItSends`
- Cost: 2 bytes an id

## How it showed

A worker that was 3 s old and had never sent had `unheard_for` 22 s, and `silent(60 s, state)` left it out.

## Cause

The roster and the new agent's testimony took the maximum with the column's last times.

## Fix

Those times name their owner, also in a recall. [The rule](../../rules/tables-name-their-owner.md) has the rest.
