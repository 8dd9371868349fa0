# A machine that has booted says reliably that nobody read an incarnation that is no longer kept

- Rank: 3
- State: fixed
- Found by: the simulator
- Promises: K2
- Test: `KeptIncarnations.AMachineThatBootsDoesNotTakeADroppedOneForOneThatNobodyRead`
- Cost: a few more claims in repairs, from machines with a reader of a dropped incarnation

## How it showed

`wrong reader`, in seed 100018471 on 7676a98: one of 20,000.

## Cause

A question about an incarnation that has no table is unreliable if the three places are full. A new boot learns of past incarnations from machines that have a worker in the subject's tables.
Here none had: the only living reader had read one that was dropped. So the new boot's places stayed empty, and it took that for proof that nobody had learnt of the incarnation.

## Fix

A machine with such a reader lists the past incarnations too.

The first attempt made every question about an absent, older incarnation unreliable. That failed `unreliable` in 174 of 1,500 seeds: an incarnation that nobody learnt of is common, and must get a sure answer.
