# Above 256 ids, one `hold` of an earlier incarnation leaves `freshest` unreliable for good, with every machine running

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), knowledge and answers
- Promises: A1
- Test: `RecallingUnasked.AHoldOfAnEarlierIncarnationIsCheckedThoughNobodyAsksOnItsMachine`
- Cost: A canvass after each lookup that leaves a hold in doubt, at the same growing gaps

## How it showed

After 30 s the doubt was still `keeper`, with every machine running.

## Cause

The check rested on this machine's standings, which a large fleet has only where somebody asks.

## Fix

If a lookup neither covers nor refutes the stamp, a canvass fetches them.
