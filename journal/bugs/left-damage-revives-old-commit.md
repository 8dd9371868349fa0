# A read by incarnation can give an older commit as the last, if a replaced log was damaged on all three machines

- Rank: 1
- State: open
- Found by: an independent tester (a model)
- Promises: J4
- Test: none yet
- Cost: none

## How it shows

Among five machines, a log saves one commit, a keeper goes off, and it saves two more. A successor replaces the log. The old log's last page goes bad on its three keepers, and a change of set leaves that incarnation behind. The absent keeper then returns, as the worker's new home. Every machine gives the first of the three commits as that incarnation's last, as sure.

It came with [the fix for a bad page of a replaced log](fixed/bad-page-of-replaced-log-stops-saves.md). 0b717b7d stays stuck at the save instead.

## Cause

By reading, `can_leave_damage_behind` drops an incarnation when no member has an older commit of it, and leaves no trace. A replacement's head has no `outlives_earlier`, so `SetReading::is_outlived` has nothing to go by when a former member brings one.
