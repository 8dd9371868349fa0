# State that was saved seconds ago is deleted, if the leader missed that run

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), the record and membership
- Promises: R15, S1
- Test: `WatchedAbsence.BeginsAgainAtASaveThatTheWitnessMissed`
- Cost: removals come up to two tenths of `remove_after` later

## How it showed

The lowest witness was cut off while a job ran, and the job's machine rebooted. With a retention of 40 s, the state went 15 s after its save.

## Cause

The leader had only the run before. It saw the newer version, but waited just a second for word of the worker.

## Fix

A newer version starts the count again. [Only watched absence counts](../../rules/absence-is-watched.md).
