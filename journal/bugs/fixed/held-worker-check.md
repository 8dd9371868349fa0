# The simulator demanded a cause for a worker whose release had not reached its new machine

- Rank: 3
- State: fixed
- Found by: the simulator, at seed 880000428
- Promises: none
- Test: `PresenceOfAWorker.OneThatIsHeldByAnUnheardMachineMayStillBeRunning`
- Cost: none

## How it showed

A machine that was cut off called a worker `machine_unheard`, though the worker had moved to that very machine.

## Cause

The answer was right. The record had released the worker, but the cut kept that entry from the new machine. For all that it knew, the worker still ran on the old one. The check went by the latest record anywhere.

## Fix

While the new machine still holds the worker back, the check demands a cause only if the old machine is heard too.

An earlier commit also failed this check at seed 3 of `--machines 7 --faults change_in_outage isolate partition`. That run was not traced, since the seed no longer gives it.
