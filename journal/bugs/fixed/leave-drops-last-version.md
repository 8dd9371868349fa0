# `leave` removed a machine that had a worker's only version

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), whose part was saved state
- Promises: R13
- Test: `LastVersions.AMachineDoesNotLeaveWithTheFirst`
- Cost: a leave waits for such a save

## How it showed

With syncs of 600 ms on its future keepers, a first version was published just before the leave. A fetch then said surely `empty`.

## Cause

The removal waited for the sets that name the machine, and the worker had none yet.

## Fix

An unsaved version on a retired machine is left behind, as [that of a moved worker](move-drops-last-version.md) is, and the removal waits until it has been handed on.
