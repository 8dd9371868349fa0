# After a runner-up is lost, `freshest` may never name another that is off the winner's machine

- Rank: 3
- State: fixed
- Found by: the simulator, seed 100519430 of 05039e0
- Promises: K19
- Test: `ReliableHolders.ALostOutsidersPlaceIsFilledAtOnce`
- Cost: a pass over one column of the matrix, for an answer that has lost a holder and has none on a third machine

## How it showed

Two machines named three holders for good, all on the subject's machine or the winner's. Workers of two other machines knew the same event.

## Cause

While a third machine came and went, each of those two had given its own holder's place to the other's, which tied. A tie is no reason to claim. So when the place came free elsewhere, each left it to the other.

## Fix

An answer that has lost a holder, and has no outsider, looks for one in the rows, as it does for an asker who leaves the outsider out. To let ties claim would have mended the tables, but hundreds of machines can tie.
