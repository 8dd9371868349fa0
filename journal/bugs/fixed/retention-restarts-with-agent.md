# `state_retention` and `remove_after` never end while agents restart more often than that

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), leads from reading
- Promises: R15
- Test: `RestartedWatch.GoesOnForAWorkerWhoseMachineIsHeard`, `GoesOnForOneWhoseMachineIsRetired`, `WatchedAbsence.LeavesOutTheTimeForWhichTheWitnessWasDown`
- Cost: 4 MiB of address space in the view, of which a witness uses about 45 bytes for each absent worker

## How it showed

With both at 10 s and a rolling restart every 8 s, the worker and its state remained after 60 s.

## Cause

The janitor counts only in its agent's memory.

## Fix

While anybody is away, a witness writes its counts to its view each second, and its next agent goes on from them. The time between the two does not count. Each set is read again before its worker goes.

A count goes on only where something shows that it is unbroken: the worker's machine is heard and has not booted, or is retired. [The first version kept all](restarted-witness-deletes-by-old-absence.md). So a machine must still be away for one `remove_after` with no restart of the witness.

A boot of that witness still starts the count again, as R16 says. After a boot it no longer has the lives by which it tells whether a worker has run since.
