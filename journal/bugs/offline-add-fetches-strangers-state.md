# After an upgrade from 0.4 with a file that lacked a worker, one that is added while no agent runs gets that worker's state

- Rank: 1
- State: open
- Found by: the author of [the fix for running agents](added-worker-fetches-strangers-old-state.md), by reading, and then staged
- Promises: S1, B1
- Test: tests/bugs/offline-add-fetches-strangers-state.sh, which needs an install of 0.4.0
- Cost: none

## How it showed

The upgrade began with a file that lacked the last worker, `billing`. All agents were then stopped, `fleet add worker mailer` was run, and they were started with that file. A sure fetch of `mailer` gave `billing`'s state. With the whole file at the upgrade, it had none. That was one run of each.

## Cause

0.4.0 stored a copy under its worker's id, with no name. The command refuses such an id only when an agent on its host tells it of one, and the record takes any line for that id as the old worker's, since that is how a whole file gives the state back.

## Left to try

Nothing was built. The command could mark the lines that it writes as new workers, so that the record can tell them from an old file's, and refuse them that id.
