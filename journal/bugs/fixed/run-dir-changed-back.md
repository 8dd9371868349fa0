# Changing `run_dir` back revives an old era: incarnations fall, and saved versions are hidden behind older ones

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), operator
- Promises: N1, S4, S7, S18, F17
- Test: `RunFolders.OneThatIsUsedAgainAfterAnotherIsMadeAfresh` in tests/sim/moved_workers_test.cpp
- Cost: none

## How it showed

`run_dir` was changed, and changed back. Incarnations fell, and the last saved version was hidden behind an older one.

## Cause

Any run folder of this machine and boot was taken over, with its era.

## Fix

The incarnation record now also has the last era that was proposed from this disk, as a second entry for its machine, which 0.3.0 reads as a lower floor. A run folder of an earlier era and another copy is made afresh. The floor itself would not do: a clone that was refused raises it too, and a plain restart would then drop every queue. Changing `state_dir` and `run_dir` together, and both back, leaves no trace on that disk, so the manual says to remove the old folders. The test failed before the fix and passes now, and the script and its control hold.
