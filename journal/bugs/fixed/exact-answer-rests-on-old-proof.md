# A reliable exact answer lacks a read from before the call

- Rank: 3
- State: fixed
- Found by: the simulator
- Promises: K2
- Test: `Canvassing.AnExactAnswerRestsOnNoEarlierCanvass`
- Cost: An exact answer is not reliable while a machine with living workers has not answered, unless a ceiling proves it

## How it showed

`wrong reader` in seed 93 of `scarce`, once other fixes had changed its run. It was never released.

## Cause

`freshest_exact` was judged like `freshest`, which may rest on a proof 2 s old. The subject had been retired, and its last reader's machine answered that it had forgotten the reading. A ceiling from just before the last send was then taken for proof. An old floor could do the same, for a reader below the bar that six excluded ones had set.

## Fix

An exact answer rests only on proofs from after its call. So it is not reliable while a machine with living workers has not answered, unless a ceiling proves it.

With that alone, an exact canvass that overlapped another was never reliable, since only one at a time gave floors. Each now has findings of its own, and a clerk's older canvass does not replace it.
