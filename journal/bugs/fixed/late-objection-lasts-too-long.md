# `freshest` with three left out is still not reliable 14 s after a worker was added

- Rank: 3
- State: fixed
- Found by: the simulator, seed 120003141 on 701f55d
- Promises: K27
- Test: `ReliableHolders.AWorkerThatOneMachineGetsLateLeavesNoLastingDoubt`
- Cost: none

## Cause

The first guess was that the check was wrong, since one machine had taken up its fleet file late. A log of every objection showed otherwise. All were made before 2.55 s, by machines that did not yet have the new worker. Two paused machines read them at 6.9 and 7.7 s, and doubted the worker for 9 s from then. A machine that doubts makes every other answer as if it did.

## Fix

An objection lasts from when it was made. That time was on the wire already.
