# A worker that restarts in place overwrites its last incarnation's last version

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), saved state
- Promises: S9
- Test: `LastVersionsOfMany.ASuccessorDoesNotOverwriteOneThatWaitsForRoom`
- Cost: such a restart waits for room in the store

## How it showed

Twelve workers published 1 MiB each and restarted, on disks that took 100 ms over a sync. For 9, a sure fetch of that incarnation gave the version before.

## Cause

A version stays in its mailbox while the store has no room. The successor was started all the same, and reused the buffer.

## Fix

`Resident::start` waits until the store has the version. It does not wait for a disk that fails or hangs, since a worker must be able to run there. Taking the version whatever the room would have passed `agent_memory`.

It waits for room, and not for the sync. If the agent is killed before that sync, and the successor publishes twice before another agent runs, the version is gone. That was read, not staged, and is left so: the version was not saved, later ones replace it, and waiting would make every restart [depend on the disk](restart-waits-for-slow-disk.md).
