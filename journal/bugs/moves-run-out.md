# A worker that has published cannot move by `join` more than 511 to 1,023 times

- Rank: 3
- State: open
- Found by: an independent tester (a model), joining
- Promises: R15
- Test: tests/bugs/moves-run-out.sh, expected to fail; `LastMove` in tests/sim/last_move_test.cpp
- Cost: A worker that never published gets a new id at that move

## How it showed

One name was opened with `join` on two machines in turn. The 1,024th move failed with `bad_config`, as did every later one. Neither the error nor the manual said what to do.

## Cause

Moves are the top ten bits of an incarnation, so that a moved worker needs no word from its old machine. A reuse of the column counts as one.

## What is mended

A worker that has never published is now removed and added again, which is what an absence would have done to it. For one that has, the refusal changes nothing and names the way round.

## What is not

| Option | Why it was not built |
|---|---|
| More bits for moves | The era can spare two, at the price of ending in 2046. Bits from the offset would shorten the run of starts during a cut, and make clones collide more often |
| Past the last move, an arrival reserves an era above its old machine's | The real fix, and it keeps the id. But about thirty places tell a stay by an incarnation's top bits alone, and each would need the record's list of first incarnations |
| Carry the state to a new id | Copies are labelled with the name and the id, so it takes a fetch and a publish. A crash between them leaves a name whose sure answer is `empty` |
