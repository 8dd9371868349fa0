# A reliable `freshest` is stale while a machine that the asker's file lacks is cut off

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), breaking fixes
- Promises: K2, K16, B8
- Test: `PatientFleet.AMachineThatTheAskersFileLacksIsWaitedForToo`
- Cost: none

## How it showed

With a threshold of 30 s, a worker that had moved to a new machine was neither silent nor named, on a machine with the older file.

## Cause

[The wait for an unheard machine's claims](unheard-machine-hides-best-holder.md) went through the machines of the fleet file. So did the waits after a loss or a subject's end.

## Fix

All of them also go through the machines that have been heard.
