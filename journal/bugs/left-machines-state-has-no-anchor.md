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

It wraps. The workers of a machine that has left also take room at their anchor now.
