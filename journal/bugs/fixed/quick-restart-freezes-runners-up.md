# After a quick restart, `freshest` about the earlier incarnation reliably names a stale holder for good, once its best holder is lost

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), leads2
- Promises: K2, K16, K25, B8
- Test: `KeptIncarnations.ASecondHandHolderIsNamedThoughItSoonLearntOfTheSuccessor` in tests/sim/kept_incarnations_test.cpp
- Cost: an answer about an earlier incarnation may stay unreliable once the best holders in its full table are lost

## How it showed

A streaming subject restarted within 20 ms, and its receiver crashed later. The earlier incarnation's winner was reliably event 2, though a running worker had learnt event 767.

## Cause

A row has one stamp for each subject. What a worker knew at second hand was gone before its turn to claim had come.

## Fix

When a row moves on to a later incarnation, the agent claims the stamp that it replaces, if that has a place. The test failed before the fix. The script and its control hold now.

Those that have no place are forgotten for good. So when a full table of an earlier incarnation loses a holder, it records how good they may have been, and an answer below that is reliable only if no row has moved on.
That is cautious: the machines that forget could say how much they forgot.

At most one stamp for each worker id waits to be claimed, and none is kept for a worker that is silent just then. Past those limits a second-hand holder can still be missing.
