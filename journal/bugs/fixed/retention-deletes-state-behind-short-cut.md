# A worker that starts again behind a short cut, near the end of `state_retention`, loses its state

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), saved state
- Promises: R15, S1
- Test: `WatchedAbsence.IsNotCompletedBehindACut`
- Cost: if a closed worker's machine is lost, its retention starts again

## How it showed

With 40 s of retention, a job was away for 36 s, and restarted in place during a cut of 15 s. It was evicted, and its state deleted.

## Cause

A restart in place needs no witness, so only the worker's machine can rule one out. The janitor went by that machine's answer to its first reading.

## Fix

While that machine is unheard and not written off, the count runs from when it was last heard. [Only watched absence counts](../../rules/absence-is-watched.md).
