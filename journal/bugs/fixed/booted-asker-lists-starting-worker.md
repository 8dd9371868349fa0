# After a rolling reboot, a reliable `silent` lists a worker that has just started as `machine_unheard`

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), who tried [the fix for a booted watcher](booted-watcher-misses-start-after-move.md)
- Promises: the causes of silence
- Test: `EarlyStamp.SoDidItForAnAskerThatHasBootedToo` in tests/sim/early_word_test.cpp
- Cost: none

## How it showed, and its cause

A regression of that fix: 17 of 64 starts were listed until their roll came, where none had been. The time at which a machine was last out of touch also decides whether it can [date a start by its stamp](moved-worker-unheard-for-a-moment.md), and the fix had set it at every boot.

## Fix

The boot's time is kept apart, and only the watch reads it, for a start after a move. That also ends the needless `missed` for each worker of a machine that rebooted. The test failed without the fix.
