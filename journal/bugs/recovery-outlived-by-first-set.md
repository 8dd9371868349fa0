# The making of a first set goes on after a recovery has lost its worker

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), as a lead from reading
- Promises: none
- Test: `LostJoin.EndsTheMakingOfItsFirstSet`
- Cost: none

## How it showed

In a staged simulation, a recovered record arrived while a worker's first version was being copied. The worker was restored, but a fetch no longer gave that version, which had not been saved. By reading, the change could also follow a null pointer. It was not run on real programs.

## Cause

A change ended when its set's term did. That is 0 before the first set, and also for a worker that the record lacks.

## Fix

A change also ends once its column has no worker, or another owner.
