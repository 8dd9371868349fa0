# After a short-lived machine leaves, its workers' state can move off its anchor

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), saved state
- Promises: R13, S11
- Test: `OneAnchorOfFew.KeepsTheStateOfAMachineThatHasLeft`
- Cost: none

## How it showed

15 s after m7 left, its worker's state was on three short-lived machines, with three lasting ones idle.

## Cause

The search for the place after the last in the ring did not wrap round, and then skipped the anchor.

## Fix

It wraps.

A first fix also charged the workers of machines that had left to the next place in the ring. A tester showed that enough of them then cost that place its anchor altogether, so it was undone. An anchor whose index is full refuses, and the next lasting machine is taken.
