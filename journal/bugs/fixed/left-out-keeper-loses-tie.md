# With over six keepers under one stamp, a reliable `freshest` that excludes the best names the keeper of an older state

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), leads
- Promises: K2
- Test: `sim.ManyTiedKeepers.OneThatKeptItsPlaceAboveBetterOnesIsNoReliableWinner`
- Cost: With over six keepers, an answer is not reliable once all but the last of a table's tied keepers are left out

## How it showed

Ten keepers held sends 1 to 10 under one stamp. With the best five excluded, 300 of 300 answers were reliable and named the keeper of send 1, while the keeper of send 5 ran. With the best five killed instead, it did not show in five runs.

## Cause

A table keeps a place for a keeper on a third machine, and so may drop a better one. It remembers only the stamp of what it dropped, so `may_lack` takes a tie for no loss. It is what [the other fix of ties](unlisted-keeper-loses-tie.md) leaves.

## Fix

A tie with what was dropped is a doubt, if the winner could be the one that was kept out of turn: a better keeper was passed over, and no other with its stamp comes after it.

Two other ways were weighed. A send count in each bound takes 24 more bytes for each worker id, and the least memory bounds must not rise. To doubt every tie would let one excluded keeper spoil the answer wherever seven hold the same state, which is ordinary.
