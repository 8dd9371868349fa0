# A restarted witness adds two absences together, and deletes a running worker's saved state

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), who tried to break the fixes of the record
- Promises: R15, R16
- Test: `RestartedWatch.BeginsAgainForOneThatMayHaveReturnedMeanwhile`, `AsDoesOneThatWasCutOff`
- Cost: the time of an unheard machine that is not retired starts again whenever the witness restarts or is cut off

## How it showed

With both settings at 20 s, a machine was cut off for 16 s, heard for 10 s while the lowest witness was down, and cut off again. Its worker was removed 11 s later: 3 of 3. No release had this.

## Cause

[Keeping the counts across restarts](retention-restarts-with-agent.md) rested on the guess that a restart is no more than a pause. But a paused agent reads afterwards what it has missed.

## Fix

A machine in service counts as heard whenever the witness was not watching: before its agent started, and while it heard nobody. Only a retired machine's time is kept, since the record would show its return. A worker's count also starts again if its machine has booted meanwhile.

Keeping all times across a short gap was not taken, since any gap can hide a return.
