# Once an old disk has been overruled and emptied, a worker that had moved in its fleet cannot open

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), of the fixes of the record and of saved state
- Promises: R6
- Test: `MovedBeforeRefounding` in tests/sim/moved_workers_test.cpp
- Cost: the worker is evicted when the old machine links, and opens again a second or two after that one has started empty or been written off

## How it showed, and its cause

A regression of [old-disk-buries-refounded-fleets-saves](old-disk-buries-refounded-fleets-saves.md). The operator followed the manual: recover, and on exit 8 move the state folder aside. The worker then opened nowhere: 4 of 4.

The old machine's greeting had told of its founding's `moves`, which fence every earlier stay. Its disk used to make those moves again. Now it stays out, so the record never caught up.

## Fix

In a record that has overruled a founding, a worker's home raises its `moves` above what it has heard. It waits until no machine may have a past, it has no rival for a neighbour, and the fence has stood for a second, so that a disk which does follow makes its move again first.

The record does not say which recovery overruled, or a fence which founding it is of. So in such a fleet a move that a later recovery lacks can be passed likewise. That too waits until every machine has settled or is written off, and a machine settles only once the record has all that it can take of its past. So only a move that nobody will make again is passed, and the new stay fences the old. This was read, not tested.

## Options that lost

| Option | Why |
|---|---|
| Take no `moves` from another founding | Until the operator has chosen, either may be the right one. The worker would open twice, and its number fall |
| Every home raises, overruled or not | The same, and a recovery would not make a lost move again |

## Why the simulator missed it

The first fix was tested on keepers of the record alone, which have no greetings and open no workers.
