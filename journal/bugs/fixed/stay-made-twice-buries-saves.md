# If most witnesses' disks are rolled back past a worker's move, and it saves before any `fleet recover`, a returning disk's older copy can bury those saves

- Rank: 1
- State: fixed
- Found by: the model that fixed [the wider case](unnamed-or-lost-stay-copies-bury-saves.md), and an independent reviewer (a model) on real programs
- Test: `MoveLostByAll.*` in tests/sim/refounding_test.cpp, and `CopyJudge.*`
- Cost: level 9, an operator after some recoveries, and an unsaved version on a machine that boots outside its set

## How it showed

Every witness's disk was rolled back past a move, while a disk with a copy from that stay was away. The worker resumed from an older version, and saved. Once that disk returned, every machine gave its older copy as sure: after the move was made again, after a late `fleet recover`, or with no more than a cut that healed.

## The cause

Stamps rank by moves, and two branches of one lineage had used one count. A copy names its founding and its recoveries, and those are the same in both.

## The fix

Two rules: [a copy outside its set counts for nothing](../../rules/a-copy-outside-its-set.md), and [two histories share only the record](../../rules/two-histories-share-only-the-record.md).

These were argued first, and not built.

| Rule | Why not |
|---|---|
| Stop and ask about any copy that is ahead of its own disk's record | An operator after an ordinary power loss that follows a move |
| A machine that meets another branch, and is not admitted, stops and asks | Where neither side is admitted, the agents that must run the recovery stop |
| Count each boot of most witnesses as a recovery | After every blackout, saves wait for every machine or its write-off |
| A copy names the mark of the entry that began its stay | New formats for copies, and it misses the late recovery |
