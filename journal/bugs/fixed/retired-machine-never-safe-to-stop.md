# A retired machine is never safe to stop if a joined worker on it has published

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), saved state
- Promises: R19
- Test: `KeptCopies.ARetiredMachineKeepsNoneForItsOwnWorkerOnceItIsSaved`
- Cost: none

## How it showed

`--safe-to-stop` said for good that the machine had a version to hand on.

## Cause

A worker's own machine kept its copies, even when it was retired and in no set.

## Fix

A retired machine keeps only what is yet to be saved. The test was not run without the fix.
