# `state_retention` and `remove_after` never end while agents restart more often than that

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), leads from reading
- Promises: R15
- Test: `WatchedAbsence.AddsUpOverRestartsOfTheWitnesses`, `LeavesOutTheTimeForWhichTheWitnessWasDown`
- Cost: 4 MiB of address space in the view, of which a witness uses about 45 bytes for each absent worker

## How it showed

With both at 10 s and a rolling restart every 8 s, the worker and its state remained after 60 s.

## Cause

The janitor counts only in its agent's memory.

## Fix

While anybody is away, a witness writes its counts to its view each second, and its next agent goes on from them. A restart is then like a pause: the time does not count, and nothing is forgotten. Each set is read again before its worker goes.

The roster forgets when it heard each machine, so those times are kept too. Without them a resumed count would take a machine that was lost a second ago for one that was never heard.

A boot of that witness still starts the count again, as R16 says. After a boot it no longer has the lives by which it tells whether a worker has run since.
