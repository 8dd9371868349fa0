# A watch can skip a start, with no `missed`, while the worker is out of the fleet

- Rank: 3
- State: open
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: none
- Cost: none

## How it shows

A start can go untold, with no `missed`, if a move or boot falls into the worker's time out of the fleet.

Sources: [left-out-worker-skips-a-start](fixed/left-out-worker-skips-a-start.md).
