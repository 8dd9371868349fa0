# `--after` passes a move to new machines, which then say `empty` for saved state while the old machines run

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), operator
- Promises: S3, S5, S9, F10
- Test: `FilesOfThree.NewWitnessesDoNotTakeTheOldMachinesForOnesThatNeverRan` in tests/sim/fleet_files_test.cpp
- Cost: A retired machine that never started is missed like any other

## How it showed

One file replaced all machines and witnesses. The new ones started first, and said `empty`.

## Cause

They had met only each other, so they took the retired machines for ones that never ran, and accounted for them.

## Fix

Retired machines, and those older than every witness, are never left out on that ground. `fleet check --after` now refuses such a file too, which is how the script holds. The test gives it to agents all the same. See [the rule](../../rules/never-started-needs-proof.md). The test failed before the fix and passes now, and the script and its control hold.
