# After most disks are rolled back, a reliable answer calls a dead worker `machine_unheard` until `fleet recover`

- Rank: 1
- State: fixed
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: `Roster.AWorkerThatItsMachinesFleetLacksHasNotStarted`
- Cost: none

## How it showed

After too many disks roll back, a reliable answer gives a dead or never-started worker the cause `machine_unheard` until `fleet recover`.

Sources: [seeds-that-fail](../../seeds-that-fail.md) calls it "not traced"; the developers later traced it to the product.

## Cause

The asker's fleet had the worker, and its home's did not, so no roll named it. A roll speaks for a worker that it lacks, but only did so if the entry came after it.

## Fix

An entry that comes before its machine's first roll is looked at again when that comes.
