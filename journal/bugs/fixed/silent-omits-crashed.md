# `silent(t)` does not list a crashed or closed worker until `t` has passed, though the manual says "at once"

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), knowledge
- Promises: L5, L7
- Test: `PresenceOfAWorker.AnEndIsListedAtOnceWhateverTheThreshold` in tests/sim/presence_test.cpp
- Cost: a program can no longer use `t` to give a crashed worker time to restart

## How it showed

3 s after `presence` gave `crashed` and `closed`, a reliable `silent(30 s)` was empty.

## Cause

`ViewReader::silent` passed over every worker whose last sign of life was younger than the threshold, before it looked at the phase. The header described the code, and the manual did not.

## Fix

The threshold applies only to a worker that has not ended. The test failed before the fix, and the script now holds.

A first version listed all that do not run. That added workers which had never started, on machines not yet heard, to `silent` with an endless threshold, and `CApi.NoRunningWorkerHasBeenSilentForEver` caught it.

`HiddenPause.AgesCountIt` took the listing of a dead worker at 8 s as the sign that a pause had been counted. It now waits for that listing with an age of 8 s, which is the same moment.
